# A late worker released log that replay had yet to read

**Found by** the tester of the core (a model).

**How it showed.** A worker slept while a standby shard lost its disk, was copied again and became live. When it woke, the migration halted on a gap.

**Cause.** It sent a release with a position of the shard's former life, and the shard checked only the migration.

**Fix.** Each reply of the change log has the mark of its last entry. The reader sends that with its next read and its releases, and a shard that lacks the entry refuses.

**What is left.** The row store's releases carry no mark, and nor does `DropLog`, which asks for the head just before. Neither has been tried.

**Test.** `TestLateReaderReleasesNothingOfAShardsNextLife`.
