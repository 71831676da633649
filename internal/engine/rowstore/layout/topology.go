// Package layout says where the row store keeps each row.
//
// Storage nodes form groups whose members hold the same rows. A table is cut
// at its split keys into key ranges, which are dealt to the groups in turn,
// starting from a group that differs from table to table. None of this changes
// after a table is made, so every value here may be shared between goroutines.
package layout

import (
	"errors"
	"fmt"
)

// Topology is the addresses of a row store's nodes.
type Topology struct {
	// Primaries are the replicas of the primary.
	Primaries []string
	// Storage lists the storage nodes. Each run of Copies nodes is one group.
	Storage []string
	Copies  int
}

// Validate says what is wrong with the topology, if anything.
func (t Topology) Validate() error {
	switch {
	case len(t.Primaries) != 1 && len(t.Primaries) != 3:
		return fmt.Errorf("the row store's primary needs 1 or 3 replicas, not %d", len(t.Primaries))
	case len(t.Storage) == 0:
		return errors.New("the row store needs a storage node")
	case t.Copies < 1 || len(t.Storage)%t.Copies != 0:
		return fmt.Errorf("%d storage nodes do not make groups of %d copies", len(t.Storage), t.Copies)
	}
	return nil
}

// Groups returns the number of storage groups.
func (t Topology) Groups() int { return len(t.Storage) / t.Copies }

// GroupOf returns the group of a storage node.
func (t Topology) GroupOf(node int) int { return node / t.Copies }

// Members returns the addresses of a group's nodes.
func (t Topology) Members(group int) []string {
	return t.Storage[group*t.Copies : (group+1)*t.Copies]
}
