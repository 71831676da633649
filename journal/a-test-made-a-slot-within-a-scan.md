# A test that made a slot within a scan failed now and then

**Found by** a full run of the tests, once.

**How it showed.** `TestUpgradeKeepsTheRevisionOfATableThatLostAPartition` failed in its setting up, with PostgreSQL's internal error "buffer pin is not owned by resource owner TopTransaction". It did not repeat in 60 runs alone.

**Likely cause.** The statement made a logical slot while it was scanning `pg_database`. Making a slot decodes the log of other sessions, which a busy server has, and the error says that the scan's buffer had another owner afterwards. I did not confirm that in PostgreSQL's source.

**Fix.** The test reads the slot's name first. So does one other that had the same statement. Their assertions are unchanged, and the product makes its slots with no scan.

**Cost.** None.
