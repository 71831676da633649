# Three things that the manual had as limits are open bugs

**Found by** the review of the manual (a model). [One is fixed](the-way-back-lost-versions-after-a-pause.md). The others each have a test that is expected to fail, and no fix was built.

| Bug | Cause | What a fix would take | Test |
|---|---|---|---|
| A time zone or search path that clients set themselves is not used | PostgreSQL shows no session another's settings, and its log has none | The operator's word, we thought. [The fence's trigger can see them](a-clients-time-zone-cannot-be-seen.md) | `TestReplayChecksARowInTheTimeZoneThatClientsSet` |
