//go:build !race

package raftlog

import "testing"

// The race detector stops the whole process for seconds over each copy of 64 MiB,
// and no leader outlasts that.
func TestLargestEntryReplicates(t *testing.T) { commitLarge(t, 3, MaxEntryBytes) }
