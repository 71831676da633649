// Package throttle sets the pace of the copy and the sweep.
//
// Bulk work spares production mostly by where it runs: see packages reader and yield. For the harm that is left, a
// Controller gives it a share of the live side's time, and a Schedule the pace below which it never goes.
// Neither has I/O or a clock. Pacers, which are safe for concurrent use, spend the budget in short, even pieces.
//
// # The share
//
// The share is the mean number of the work's reads that are under way on a live server. Three measures steer it:
//
//   - In each Tick, the mean time of production's requests is compared with a base. A sounding finds that base, by
//     holding the work at LeastShare until the queues have drained.
//   - A long count of p99 is compared with the p99 from before the migration, so that replay's cost counts. A count
//     over the limit cuts the share in proportion, and a cut that does not help is undone.
//   - Where noise hides harm from both, a trial dips the work briefly, and compares the dip with the ticks around it.
package throttle
