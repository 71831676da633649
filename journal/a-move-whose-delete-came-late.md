# A document that changed shards lost an update on the way back

**Found by** the tester of clients' records (a model).

**How it showed.** A collection was sharded on a field outside `_id`. That field changed, the old shard committed late, and the document was updated on the new shard meanwhile.
Once replay was past the snapshot window, PostgreSQL never got that update. With `every_version`, versions went backwards at any age.

**Cause.** A move is a delete and an insert, which each shard logs at a time of its own. So the old shard's part can follow later writes.

| Case | What went wrong |
|---|---|
| The update needs its document, past the window | The scout left it out for the delete that followed. The delete was then left out too, as half of a move |
| The moving transaction first updated the document | That step came after later versions. Past the window nothing put it right |
| The new shard is the late one | The delete gave the transaction's result, and its steps followed |
| The document was really deleted soon afterwards | The move's delete was taken for the real one, and the versions between were lost |

**Fix.** Past the window the scout treats such a delete as it does an update: it gives the present document, less the columns that later events set.
With `every_version`, steps on the old shard are dropped, and a key that was given a version from a snapshot gets only committed versions until the log has passed that read (`changelog/versions.go`).
A chunk's move logs no event, and does not take part.

**Test.** `TestDocumentThatMovesWhileAShardCommitsLate` holds back the commit on either shard. Five of its six cases failed.

**Not chosen.** Giving one version for each commit on all such tables. It needs no memory, but drops the steps of transactions that move nothing.

**Cost.** Only on tables with a shard key outside `_id`. With `every_version`: one snapshot read for a reply's last commit, and one for each write that closely follows a move.
Past the window, deletes of keys that exist again wait for the scout.

**What is left.** These concern only `every_version`, and each key ends right. If the reader restarts between the two halves of a move, the steps of that transaction are given after its result.
Past the window, a real delete that an insert follows is left out, [unless the table has excluded columns](a-new-row-past-the-snapshot-window.md).
