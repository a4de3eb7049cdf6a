# `status` promised "any one domain" to a job that was launched in one, and a domain's loss took every block

Rank: 1. Status: fixed. Tests: `cases.coding.status_says_blocks_survive_domain_of_spares`.

**Found by** a model testing restarts on real processes, at f119590d.

**How it showed.** Five of 12 ranks were restarted in a second chassis. Its loss left every small key and no block.

**Cause.** Codes and placement protect against a domain only if the job was launched in several. `status` went by where the copies happened to be.

**Fix.** `status` asks the same function as the codes do, so such a job makes no such claim. Coding for the new domains was rejected: after one restart in a second chassis, no code would outlive the first, and every block would go to whole copies in a store that was planned for 1.5 times its data.
