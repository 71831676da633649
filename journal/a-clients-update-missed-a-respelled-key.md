# A client's update missed a row whose key was spelled in another way

**Found by** a tester (a model).

**How it showed.** The time `10:00`, a MAC address in capitals and a number of over 34 digits were found on PostgreSQL, and not on MongoDB.

**Cause.** PostgreSQL reads many spellings, and a string in `_id` has one.

**Fix.** Numbers and UUIDs are spelled as the mapping does, with a key's companion. For the types that only PostgreSQL can respell, the models have the printed pattern, and either side refuses what does not match. So do both for a key that is an array or `jsonb`.

**Test.** `TestEachClientConformsOnEitherSideOfTwoShardsAndTwoRouters`, its keys.

**Cost.** Those spellings, which used to work until the cutover, are refused at once. A type with no known pattern, such as a composite, is still taken as it is written.
