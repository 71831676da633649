# The connectors, split by job

## The problem

`connector/mongo` had 12,464 lines in 97 files, and `connector/postgres` 9,602 in 82. Nearly every function was a method of one `Side`,
so anything could call anything, and a reader could not tell from a file's place what it might touch.

## Options

| Option | Result |
|---|---|
| Move whole files into packages | It does not compile. The files call one another in rings: `guarded` needs `revision`, which needs `validators`, which needs `shutter`, which needs `guarded`. |
| A chain of types, each embedding the last | Not built. It would compile with no call changed, and the top type would still have every method. |
| Parts with named fields, placed by declaration | Chosen. |

Each file was given the package of its job. A minimum cut over the graph of declarations then found the fewest lines that had to go elsewhere
so that each package uses only those under it. All 24 orders of the four middle packages were tried.

| Order, from the bottom | Lines out of their file's package, about |
|---|---|
| MongoDB: shape, fence, read, replay | 404 |
| MongoDB: shape, read, replay, fence | 405 |
| MongoDB: shape, read, fence, replay | 423 |
| PostgreSQL: its four best orders | 902 each |

Those counts are from before a few declarations were placed by judgement.

| Lines after the split | Top | `store` | `shape` | `fence` | `read` | `replay` | `serve` |
|---|---|---|---|---|---|---|---|
| MongoDB | 1,720 | 1,910 | 2,334 | 1,918 | 1,248 | 1,967 | 1,741 |
| PostgreSQL | 974 | 2,869 | 391 | 511 | 1,268 | 2,781 | 1,069 |

Both sides had the same capabilities before and after, 18 and 12, which was checked because a method that gains a capital can satisfy an interface by accident.

## What it cost, and the wrong guesses

- The split deletes nothing. Imports, constructors and comments on exported names added about 630 lines.
- About 670 names became exported. Many of MongoDB's are so only for its tests, which share one fixture and stay in the top package.
- Two fields of `Hello` would have been decoded from a server's reply once they had capitals. They are tagged to be skipped.
- The fence was expected to stand under the collections' shape. It stands above, since it changes validators and collections, and they never ask it.
- PostgreSQL's `store` is large because its one type of query knows about families, hashes and rights. Its `fence` is small because the fence is SQL, in package `state`.
- The flags of `side.Config` are still flags, and MongoDB's state is still one document.
