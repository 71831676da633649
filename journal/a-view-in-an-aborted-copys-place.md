# An abort leaves a view in the copy's place

**The problem.** After an `abort` the users kept their stand-in roles, so that the stale copy stayed closed. That fence had no owner and had to tell a lifting by hand from a grant, and six known issues came of it.
A role that was granted or made again opened the copy. So did a restore, and a wave that v0.3.0 had cut over. An insert could make no collection, and a collection in the copy's place stayed closed. Each had a test that was expected to fail.

**The choice.** `abort` renames each copy by its UUID, makes a view under the old name whose pipeline fails, and gives all roles back. Reads, counts, writes and change streams fail for `root` too, on a replica set and on shards.
The next `start` drops the view, and its copy drops the renamed collection. The code that kept a fence after the end, and that spelled out openings around a copy, is gone.

## What else was considered

| Option | Why not |
|---|---|
| Drop the copy at the abort | It may have the only copy of a foreign write, or of rows that a restored source lacks |
| Rename the copy back at the next `start`, which would keep the operator's indexes | It would have its old UUID again, so a late rename of the abort would take it from the new migration |
| An empty collection with a validator as the placeholder | Reads and deletes succeed, and answer that there is no row |
| Have the operator drop the view | A `start` after an `abort` is ordinary, and needed no step by hand |

## A view has no UUID

So MongoDB cannot refuse a late `drop` of it, which would hit the new migration's collection, perhaps once that is live. I found no command that removes a view and fails on a collection.
Each view therefore has a random source. Whoever is to drop it first stores that name, by compare-and-set, and sends one drop. Nobody makes the collection while a stored name's view still stands.
An answer from the server, even an error, takes the name back. After a lost connection or a crash in that moment, `check` has the operator restart what is frozen and drop the view.
That is a stall in place of a loss. `TestNoCollectionIsMadeWhileADropOfItsViewMayYetCome` forces both outcomes.

## Whose collection is it?

Only a collection whose UUID the abort noted, for a table of its plan, is ever dropped. One that the fence has kept closed and that cannot be proved a copy goes to `_tidemark_kept.…`, which `check` names until the operator drops it.
That covers v0.3.0's copies, the collection of a table that left under an earlier release, and a restored trial run, whose tables the record no longer has.
Under `fence: gateway` nothing kept v0.3.0's copy closed, so the application may be using that name. It is left alone, and `start` refuses it as not empty.

The same shelf closes a standby that is restored to before `start` and has a document. The leader renames that collection and prepares the target, now also where nothing has halted the migration.
Every start does so too, just after its fence, for a document that came after the check and used to be wiped.

## Wrong guesses

- I simulated v0.3.0's state in the connector's tests, and they passed. With the released program the upgrade also follows a change to the tables, which marked the copy as a departed table before it was found. The rollback then read the view and was refused. `TestCopyThatAnEarlierReleaseAbortedIsClosedAtTheUpgrade` runs the real programs.
- I thought that no change stream would meet Tidemark's own renames and drops. After a restore the reset reads the standby's log from before them, and both went on record as a truncation. The rename still does, and is how the operator hears of the kept documents. The drop of a view is left out.

## Cost

| 60 empty tables, one run each on a busy machine | Replica set | Two shards |
|---|---|---|
| First start, to an open gate | 0.6 s | 3.4 s |
| Abort | 0.1 s | 3.2 s |
| Start after it | 1.3 s | 12.7 s |

The views are dropped one at a time, so that a crash leaves one in doubt at most. In return no old copy is deleted row by row, which took 9 s for a million documents.
Indexes that the operator added go with the copy. Readers find the copy under another name. An open transaction on it, or someone else's index build, holds up the target's part of an abort.

A copy stayed open if v0.3.0 had cut its wave over and v0.4.0 had run that wave since. The stored state cannot tell it from a table that is joining, and a wrong guess would rename a live collection.
The collection can. v0.3.0's abort removed the validator, a table that joins a live side is given one, and one that joins a standby is empty until it has a gate.
The search runs when the plan's revision rises, as it does when the upgrade [reads the plan's past](the-past-of-an-upgraded-plan.md). Where v0.5.0 has read that already, it waits for the next revision.
An empty copy is left alone. `TestCopyIsClosedBesideAWaveThatTwoEarlierReleasesRan` runs all three programs.
