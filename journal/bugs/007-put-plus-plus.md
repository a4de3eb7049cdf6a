# `holdfast put KEY ++` stored standard input

Rank: 1. Status: fixed. Tests: `cases.calls.put_command_drops_plus_plus`, `command.Commands.WordsThatMeanSomethingToTheParserAreKeptAsTheyAre`.

**Found** by a model testing the clients.

**Cause.** CLI11 takes `++` for the end of a subcommand. Only words in brackets were hidden from it.

**Fix.** A list of special words would miss the next one. Every word that begins with neither a dash, a letter nor a digit is now hidden.

**Test.** The case fails on e3f1ec6 and passes now. The other test uses fourteen such words as key, value and prefix.
