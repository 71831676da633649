# A very large validator halted the migration at the cutover

**Found by** the tester who acted as a new user (a model).

**How it showed.** A table had five arrays of an enum with 7,000 labels. `cutover` halted, and blamed an update of over 16 MiB that nobody had made.

**Cause.** The schema repeats an array's labels twelve times, which made 15 MB. The event of a `collMod` has the old validator and the new.

**Fix.** Past 4 MiB, arrays' labels are left out. An array is an unchecked column that the application has accepted by name, and the gateway still checks them.

**What is left.** Some thirty plain columns of such an enum would reach the same size.

**Test.** `TestRareShapesOfTablesAndDocuments/ManyLabelsFitAnEvent`.
