# A view was closed for quoting a table's name

**Found by** the tester of clients' records (a model).

**How it showed.** A live view had `{$match: {kind: "refunds"}}`. A later wave had a table `refunds`, and its `start` closed the view.

**Cause.** Any string in a view's definition was taken for a collection.

**Fix.** The stages that read no collection are passed over. Listing those that do would leave a view open once MongoDB has another. So a `$lookup` whose `as` is a migrated collection's name still closes its view.

**Cost.** None.

**Test.** `TestFenceClosesOnlyTheViewsThatReadAMigratedCollection`.
