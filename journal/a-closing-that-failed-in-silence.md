# After `finish`, a closing failed in silence, and another closed too much

**Found by** a tester of the fixes (a model).

**How it showed.** PostgreSQL was restored to before Tidemark's user had its rights. The leader failed every 2 s to close the moved table, which took writes, and `status` showed nothing.
Apart from that, a dump was loaded on a new server and its tables reopened on purpose. When that server took the old address, they were closed again.

**Cause.** `status` drops all errors once a migration has ended. And the look for a restore knew a table only by its OID, which a new server gives to other tables.

**Fix.** `status` keeps its errors while a closing is owed. The look goes by name and OID.

**Tests.** `TestStatusSaysWhyARestoredSourceStaysOpenAfterFinish` and `TestTablesThatAreOpenOnAnotherServerAreNoRestore`.

**Cost.** None. If a new server gives a table its own old OID, it is still closed again, and has to be reopened once more.
