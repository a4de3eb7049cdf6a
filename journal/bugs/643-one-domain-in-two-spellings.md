# A table's `1` and `1.0`, or `Süd` and `SÜD`, counted as two domains

Rank: 1. Status: fixed. Tests: `kademlia.TopologyFile.RefusesADomainThatIsAlsoWrittenAsADecimalOrInAccentedCapitals`.

**Found by** a model testing the operator's tools, as a lead. One chassis that is taken for two can hold every copy of a key, while `status` says safe.

**Cause.** The check for two spellings of one domain kept a decimal's zeros, and folded only the case of ASCII.

**Fix.** Both pairs are refused, with their lines. Other scripts followed with [bug 647](647-one-domain-in-two-unicode-spellings.md).
