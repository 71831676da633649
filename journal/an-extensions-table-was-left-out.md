# A table that belongs to an extension was left out in silence

**Found by** a tester's lead (a model).

**Cause.** "Every table" passes over an extension's members, which are mostly its own, such as `spatial_ref_sys`.

**Fix.** `check` names those that one of `app_users` may write, and says to list them under `tables`. To migrate them unasked would close an extension's own tables.

**Test.** `TestTableOfAnExtensionIsNotLeftOutInSilence`.
