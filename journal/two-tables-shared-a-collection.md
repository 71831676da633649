# Two tables of a plan shared a collection

**Found by** the testers of the operator's tools and of the core (both models).

**How it showed.** The file mapped `acct` to the collection `accounts`, and a deploy renamed the table to that name. `acct` halted, and `accounts` joined on the same collection.
Before a cutover the advised `recopy acct` wiped the new table's proven copy, and the cutover went ahead with no rows. After one, MongoDB's changes went to the halted table, and a rollback lacked them.
A new table with the name of another's collection halted that other one, which on the built-in engines ended the way back for good.

**Cause.** Collections were only checked against those of the tables that the source still had, and a clash was blamed on the later name.

**Fix.** A planned table keeps its collection until it leaves the plan, and the newcomer gets the problem. If the newcomer is that table renamed, the old name does not count as gone while the target is live, so its documents cannot be left behind. The way on is to rename it back.
Where a plan of an earlier release has two tables on one collection, both halt.

**Cost.** None.

**Test.** `TestNoTableTakesThePlannedCollectionOfAnother`.
