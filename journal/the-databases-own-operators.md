# Keys were compared by the database's own operators

**Found by** the tester who worked from public reports (a model).

**How it showed.** With a case-blind `=` for `varchar` in `public`, deleting `aB` on MongoDB also deleted `Ab` on PostgreSQL.

**Cause.** A bare `=` takes an operator for the exact types before the server's own for `text`. So did the bounds of a scan, the audit, and the `+` of the gateway's `add`.

**Fix.** The catalog gives the operators of the key's index, and statements name those with their schemas. The bound of a scan over columns whose operators are in several schemas has to stay bare, and gets exact types. It costs nothing.

**Test.** `TestStatementsIgnoreTheDatabasesOwnCastsAndOperators`.
