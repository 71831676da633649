# A client filled in `timestamp DEFAULT now()` in UTC

**Found by** a tester (a model).

**How it showed.** On a server in New York, rows from between the cutover and the rollback were 5 h in the future.

**Cause.** The models had one `now` for every expression and either type.

**Fix.** For such a column they have the zone of the application's sessions, as the gateway finds it. Where that has no name that every language knows, or the default goes from UTC's wall clock to a `timestamptz` in another zone, the caller must give the value.

**Test.** `TestEachClientConformsOnEitherSideOfTwoShardsAndTwoRouters`, the story of defaults.

**Cost.** The application's machine needs the zone database. Models must be made again if the zone changes.
