# A nested column that was made again left every document unreadable

**Suspected by** a tester of the operator's tools (a model), as a write that erases a dropped column's nested field.

**How it showed.** That cannot happen, since dropping such a column halts its table. But the halt's way on is to make the column again and `recopy`. If another column had a field in the same subdocument, the gateway then refused every document of the live target as no row.

**Cause.** A new column gives way to one that has its field, and that test compared only the first name of each path. The column got another field, and the old one was retired, which works only at the top of a document.

**Fix.** Only paths that overlap give way. A definition that would retire a nested field, such as a timestamp's microseconds, is refused.

**Test.** `TestNestedColumnThatIsDroppedAndMadeAgainKeepsItsField`.

**Cost.** None.
