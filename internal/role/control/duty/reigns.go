package duty

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/tidemark/tidemark/internal/base/fanout"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/witness"
	"github.com/tidemark/tidemark/internal/role/control/records"
)

// reigns is what one control node knows of the databases' primaries. Only the leader trades
// that with the other processes, so a node that has never led reads what was saved.
type reigns struct {
	witness.Witnesses
	records *records.Records
	loading atomic.Bool
	// metFormer has the address of each former primary that a side has passed over since EachFormer last visited it.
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

// EachFormer visits, all at once, the former primaries that have been met, each with an opener for that server alone.
// One whose visit fails is visited again by the next call.
func (t *Term) EachFormer(visit func(address string, open side.Opener) error) error {
	known := &t.connections.reigns
	var met []string
	for address := range known.metFormer.Range {
		met = append(met, address.(string))
	}
	return errors.Join(fanout.All(len(met), fanout.NoLimit, func(i int) error {
		known.metFormer.Delete(met[i])
		err := visit(met[i], func(ctx context.Context, config side.Config) (side.Side, error) {
			config.Reigns = formerReigns{known, met[i]}
			return t.connections.Open(ctx, config)
		})
		if err == nil || errors.Is(err, side.ErrNoFormer) {
			return nil
		}
		known.MetFormer(met[i])
		return err
	})...)
}
