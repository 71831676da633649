# A policy was given up under a foreign key's name

**Found by** the tester who followed the docs as a user (a model).

**How it showed.** `init` wrote `tenant` for a foreign key. A table that it had not described had a row-security policy of that name, whose loss was then accepted unseen.

**Cause.** Where the two shared a name, the takeover was renamed, and the rule kept the bare name that had been written for the takeover. A unique index was waived in the same way.

**Fix.** A shared name accepts neither. The rule goes by `NAME (rule of TABLE)`.

**Cost.** A file that accepted such a rule by its bare name is asked about it once more.

**What is left.** Once the foreign key has been dropped or left out, a name that stays in the file accepts the rule.

**Test.** `TestNameOfAForeignKeyGivesUpNoRule`.
