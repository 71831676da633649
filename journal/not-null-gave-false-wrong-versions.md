# `SET NOT NULL` put right versions on record as wrong

**Found by** the tester of the core (a model).

**How it showed.** Rows with a null were written and filled in, and the column was made `NOT NULL`, while replay was a few seconds behind. 100 keys went on record as "different on the target".

**Cause.** The plan follows at once. Under the new definition, the read-back took each older version's document for no row, and so for a different one.

**Fix.** A version is not put on record if its document is no row for a null, and the version has a null in such a column or leaves one as it was. Its key is still a suspect, and is compared with the live side.

**Test.** `TestAVersionFromBeforeANotNullIsNotAWrongVersion`.

**Cost.** The other columns of such a version are not compared. A null that a foreign write puts beside a partial version shows as a mismatch, and not as a wrong version too.
