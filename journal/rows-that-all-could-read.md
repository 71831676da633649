# A storage node's rows could be read by every user

**Found by** the tester of access (a model).

**How it showed.** In a folder that existed with mode 755, any local user could read rows from the files.

**Cause.** Pebble made the data folder, with its own open mode.

**Fix.** The node makes that folder private at each start, which also mends one that an earlier release made. The operator's own folder is left alone, since the node may not own a mount point.

**Test.** `TestStorageNodeKeepsItsRowsFromOtherUsersInAFolderThatTheyCanRead`.

**Cost.** None.
