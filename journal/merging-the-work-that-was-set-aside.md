# The work that was set aside came in as one merge

## Problem

Commit `19f48e5a` had 26,000 lines that no user had: the rollback from a dead target, the spool, embedding, claims, shapes and the warden. v0.6.0 had 281 commits of fixes from the same base.
A three-way merge conflicted in 193 files. Forty more bugs were to be fixed at the same time, many in those files.

## Options

| Option | Outcome |
|---|---|
| One feature at a time | Not tried. The features refer to each other in cycles and share 451 files, and each part would need a whole run of the tests |
| One merge, with the fixes on a line of their own | Begun. The merge compiled in 15 minutes. The first seven fixes then conflicted with it in five files, and none of them had met an embedded table |
| **One merge, and then one line for everything** | Chosen. Each fix was made against the merged code. The price was that the fixes could no longer be released without the merge |

The release won every hunk that was a fix. Its manual kept its layout, and got three pages.

## What merged cleanly and was wrong

| Fault | Found by |
|---|---|
| The warden left open a store that was restored while no leader looked: see [the warden](one-warden-and-one-decision.md) | Reading |
| The route of an embedded child named the source after a cutover, since the plan lists only roots | Reading. Its test fails without the fix |
| The spool and the recall of old versions waited for each other: see [the spool](the-spool.md) | Reading |
| New SQL used operators that a user can replace: see [the merged SQL](the-merged-sql-and-the-way-out.md) | Reading |
| Each line had given the gateway a loop that reads the fences when no leader answers. Only one noted a rollback that left the target behind. They are now one loop | The compiler, since both declared one method |
| A spill dropped the stamp that tells histories apart. The spool's stamp had the same name, and is now `Order` | A test that looks at every field of a change |
| The validator refused every document with `key_fields` | The connector's tests |
| Two fields of the document store's messages had the same numbers. The released ones kept theirs | The merge's conflicts |

## What was left out

- Grants that are staged before the pause. v0.6.0 had tried that, and a decided rollback then never opened the source.
- [The sweep that trails the copy](the-sweep-trails-the-copy.md), whose gain was never measured.
- New refusals for a shared MongoDB, at `start` and at a rollback. They would have stopped files that follow the released manual.

## A wrong guess

We took it for safe to add methods to a capability, to keep their number down. A store has a capability if it has all its methods, so the in-memory side lost one in silence, and only the simulation of restores showed that. The compiler now checks it.

## Not measured

The merged build was not timed against v0.6.0. The other speed work of `19f48e5a` has only the figures of its own entries.
