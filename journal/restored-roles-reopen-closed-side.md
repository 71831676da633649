# A restore of users and roles reopened the closed MongoDB

**Found by** the tester of the operator's tools (a model), with `mongorestore` and a dump from when MongoDB was live.

**How it showed.** Tidemark closed the side and copied it again. But the roles are restored last, and with them came the old opening. Both sides then took the application's writes, under a ready status.

**Cause.** Only a closing dropped openings. The keeper never compared them with the stored fence.

**Fix.** Twice a second the keeper drops every opening that the stored fence has closed, and every other migration's. It first confirms the fence, so a late keeper cannot drop a later opening. It then tells the routers, and ends what was begun meanwhile.

**Test.** `TestNothingFromBeforeASwitchGetsPastIt/*/RestoredOpening`.

**Cost.** None. A write within the half second before the keeper looks is still acknowledged, as [a new user's](writers-whom-roles-do-not-stop.md) is.
