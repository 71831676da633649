# A restored MongoDB serves one column's values as another's

**Found by** the review of the manual (a model), which had it among the databases' own limits. It is Tidemark that gives a field to another column, so it is Tidemark's. It is open.

**How it shows.** Column `a` is renamed to `b`, and a new `a` is added. MongoDB, or one shard, is then restored to before that, and a plain driver reads `b`'s values from the field `a`.

**Done so far.** Any leader now closes such a target, where it took one that had watched the restore.

| Way to end the rest | Why not |
|---|---|
| Give the new column another field | The application finds a field by its column's name, so every ordinary rename would break it |
| Have the backup refuse by itself | It was taken while the target was live, and holds nothing of what came later |
| Watch each shard after `finish` | That needs a collection of Tidemark's on every shard for good, where `finish` removes them, and a fence that can close after its end. It was not built |

**Tests.** `TestRestoreToBeforeAFieldWentToAnotherColumnIsRefused` and `TestOneShardFromBeforeAFinishedWavesRenameIsClosed` are expected to fail.
