# A large command of a former writer outlived the freeze

**Found by** the tester of clients' records (a model).

**How it showed.** A user's slow `findAndModify` carried a value of 2 kB. The user was made read-only, and a rollback followed. The command was then acknowledged, and never reached PostgreSQL.

**Cause.** The freeze knows such a command by the collection that it names. It asked MongoDB for a short listing, in which a command of over 1 kB is a text with no fields.

**Fix.** The freeze lists whole commands. It now also knows `findandmodify`, `$out`, `mapReduce` and a `$merge` from another database.

**Test.** `TestFreezeEndsWhatFormerWritersBegan/*/ALargeCommand`, for the two spellings and a `$merge`.

**Cost.** The servers copy the commands under way for three or more listings in a rollback's pause.
