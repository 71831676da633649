# `init` wrote a file that `check` refused

**Found by** the tester who acted as a new user (a model).

**How it showed.** For 900 tables of 60 columns, the commented default mapping took the file past its limit of 4 MiB.

**Fix.** That comment ends at half the limit, and says so.

**Test.** `TestStarterOfAHugeSchemaCanBeRead`.
