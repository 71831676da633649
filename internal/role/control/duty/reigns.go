package duty

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/tidemark/tidemark/internal/core/witness"
	"github.com/tidemark/tidemark/internal/role/control/records"
)

// reigns is what one control node knows of the databases' primaries. Only the leader trades
// that with the other processes, so a node that has never led reads what was saved.
type reigns struct {
	witness.Witnesses
	records *records.Records
	loading atomic.Bool
	// metFormer has the address of each former primary that a side has passed over since CloseFormer last looked.
	metFormer sync.Map
}

// Raise implements side.Reigns.
func (r *reigns) Raise(line int, reign uint64) (latest uint64, informed bool) {
	if latest, informed = r.Witnesses.Raise(line, reign); !informed && r.loading.CompareAndSwap(false, true) {
		go r.load()
	}
	return latest, informed
}

// MetFormer implements side.FormerCloser.
func (r *reigns) MetFormer(address string) { r.metFormer.Store(address, true) }

// WantsFormer implements side.FormerCloser.
func (*reigns) WantsFormer() string { return "" }

type formerReigns struct {
	*reigns
	address string
}

// WantsFormer implements side.FormerCloser.
func (r formerReigns) WantsFormer() string { return r.address }

func (r *reigns) load() {
	defer r.loading.Store(false)
	ctx, cancel := context.WithTimeout(context.Background(), openTimeout)
	defer cancel()
	if saved, err := r.records.LoadMarks(ctx); err == nil {
		r.Hear(saved)
	}
}

// Reigns returns what the sides of this node know of the databases' primaries.
func (t *Term) Reigns() *witness.Witnesses { return &t.connections.reigns.Witnesses }
