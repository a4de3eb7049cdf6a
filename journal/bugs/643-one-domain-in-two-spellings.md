# A table's `1` and `1.0`, or `Süd` and `SÜD`, counted as two domains

Rank: 1. Status: fixed. Tests: `kademlia.TopologyFile.RefusesADomainThatIsAlsoWrittenAsADecimalOrInAccentedCapitals`.

**Found by** a model testing the operator's tools, as a lead. One chassis that is taken for two can hold every copy of a key, while `status` says safe.

**Cause.** The check for two spellings of one domain kept a decimal's zeros, and folded only the case of ASCII.

**Fix.** Both pairs are refused, with their lines. The capitals of other scripts are in [leads.md](../leads.md): folding them takes Unicode's tables, and the C library's depend on each host's locales.
