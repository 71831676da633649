# A column that was converted during a copy halted the migration

**Found by** the developers (models), who had it as a known issue.

**How it showed.** A table had been copied while another held up the end of the copy. Its column was widened with `USING`, and given a unique index. The copy then failed to build that index, and halted. With no index, more than `max_mismatches` changed rows halted it too.

**Cause.** The sweep that mends such rows waits for the copy. The copy's indexes, and the sweep that follows it, did not wait for the mending.

**Fix.** That sweep waits for earlier ones that mend. A table whose unique index is new, or on the converted column, starts its copy again.

**Not chosen.** Mending before the indexes are built. No key of a table gets a verdict while it is being copied.

**Cost.** That table's copy starts again even if the widening changed no value.

**Tests.** `TestColumnThatIsConvertedAndMadeUniqueDuringACopyHaltsNothing` and `TestMoreRowsThanMayDifferAreConvertedDuringACopy`.
