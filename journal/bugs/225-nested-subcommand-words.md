# `holdfast sim overload --load .5` was refused

Rank: 3. Status: fixed. Tests: `command.Arguments.ASubcommandOfASubcommandReadsItsWordsAsTyped`.

**Found by** a model testing the fixes of calls and bindings. It came from the fix of bug 7, and was never released.

**Cause.** That fix marks words that the parser would take for its own, and each option takes the mark off again. The options of a subcommand's subcommands were left out.

**Fix.** They are covered too. The test failed before. It costs nothing.
