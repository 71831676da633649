# After `abort`, MongoDB's users could not use a new collection

**Found by** a reading of the docs' caveats (by a model).

**How it showed.** A collection that was made after an `abort` refused every user who held a stand-in.

**Cause.** A stand-in names each collection outside the migration, and nothing updated it once the migration had ended.

**Fix.** The control nodes go on having the stand-ins follow their roles and the catalog. The fence can be [lifted by hand](later-users-after-an-abort.md) meanwhile.

**Test.** `TestAfterAnAbortTheUsersCanUseANewCollection`.

**Cost.** The control nodes stay connected to an aborted target, and list its users twice a second while stand-ins are left.
