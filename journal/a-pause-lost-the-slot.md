# A pause lost the slot to the idle timeout

**Found by** the review of the code (a model).

**How it showed.** Under PostgreSQL 18's `idle_replication_slot_timeout`, a long `pause` ended with an invalid slot, and everything had to be copied again.

**Cause.** Nothing reads the slot during a pause or a halt.

**Fix.** Every 15 s the leader moves an unread slot to where it is, which counts as use. `max_retained_log` still bounds what it holds. A shorter timeout, or a cluster that is down for longer, still loses it.

**Test.** `TestSlotThatNobodyReadsDoesNotCountAsIdle`.
