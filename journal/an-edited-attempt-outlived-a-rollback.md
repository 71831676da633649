# An edited record kept a user's rights through a rollback

**Found by** a developer (a model), who looked for more of [what an edit of `_tidemark` can do](an-edited-record-gave-any-role.md).

**How it showed.** On a live side the application raised `attempt` in the fence's record, and put it back after the leader's next look. After a rollback it could still use the closed side.

**Cause.** The leader opened the side again under the later attempt, and a closing drops only the roles of earlier ones.

**Fix.** A closing that finds a later attempt's roles reads the fence again, and drops them too if that still stands.

**Cost.** None.

**Test.** `TestEditedAttemptKeepsNoUserOnAClosedSide`.
