# A majority acknowledged writes from memory

**Found by** the tester of the leads (a model).

**How it showed.** On a replica set with `writeConcernMajorityJournalDefault: false`, the members were killed and started again. Writes that the gateway had acknowledged were on neither side, and so were a cutover's last rows.

**Cause.** Tidemark asked for `w: "majority"` with no `j`, and overrode a `journal=true` in the URL.

**Fix.** One write concern, `call.Durable`, asks for the journal too. The client and every command use it, and the example has the same.
That leaves the application's own drivers, and replay, which may read a write that a crash then undoes. So `check` and a cutover also refuse the setting.

**What is left.** The setting cannot be seen through a router, or without `replSetGetConfig`. Tidemark's own writes are safe there all the same. Demanding the privilege would have turned away every user who was made by the released manual.

**Tests.** `TestWritesOutlastAKillWhereAMajorityIsNotJournaledByDefault` and `TestDefaultsThatLoseADriversWritesBlockAStartAndACutoverButNoRollback`.

**Cost.** By default a majority already waits for the journal. Each rehearsal sends one more command.
