# Damage was forgotten past 32 tables

**Found by** the tester of the core (a model).

**How it showed.** A lost file spanned 40 tables. `recopy` of one of the first emptied it on the target with no `--accept-loss`.

**Cause.** The state kept 32 findings, and dropped open ones of the live side when it had no others.

**Fix.** Such a finding goes only if another guards the same table as strictly. Keeping all would have let tables times nodes pass the size of a value in etcd.

**Test.** `TestEveryDamagedTableOfTheLiveSideKeepsAFinding`.

**Cost.** The state can hold one finding for each table.
