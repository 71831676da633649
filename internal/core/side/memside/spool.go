package memside

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/core/side"
)

// spool is that of the latest epoch. An append replaces its maps, so disks share them.
type spool struct {
	side.SpoolState
	epoch   uint64
	parcels map[int][]side.Parcel
}

func (sp spool) of(epoch uint64) spool {
	if sp.epoch != epoch {
		sp.Heads, sp.parcels = nil, nil
	}
	return sp
}

// tick moves the clock on, for a transaction.
func (s *Store) tick() { s.clock = max(s.clock+1, side.StampAt(time.Now())) }

// withSpool sends a call to a source's one shard.
func withSpool[T any](ctx context.Context, s source, call Call, step func(*shard) (T, error)) (T, error) {
	return ask(ctx, s.conn, call, func() (none T, _ error) {
		sh, err := s.prepared(0)
		if err != nil {
			return none, err
		}
		return step(sh)
	})
}

func (s source) Spool(ctx context.Context, epoch uint64) (side.SpoolState, error) {
	return withSpool(ctx, s, Call{Method: "Spool"}, func(sh *shard) (side.SpoolState, error) { return sh.spool.of(epoch).SpoolState, nil })
}

func (s source) AppendSpool(ctx context.Context, a side.SpoolAppend) (side.Horizons, error) {
	return withSpool(ctx, s, Call{Method: "AppendSpool", Request: a}, func(sh *shard) (side.Horizons, error) {
		if err := sh.spool.Refusal(sh.spool.epoch, sh.fence, a); err != nil {
			return side.Horizons{}, err
		}
		was := sh.spool.of(a.Epoch)
		sh.spool.epoch, sh.spool.Heads, sh.spool.parcels = a.Epoch, map[int]side.SpoolHead{}, map[int][]side.Parcel{}
		maps.Copy(sh.spool.Heads, was.Heads)
		maps.Copy(sh.spool.parcels, was.parcels)
		parcels := slices.DeleteFunc(slices.Clone(was.parcels[a.Stream]), func(p side.Parcel) bool { return a.TrimFrom <= p.Number && p.Number < a.TrimTo })
		if len(a.Data) > 0 {
			parcels = append(parcels, side.Parcel{Number: a.To.Appends, Data: a.Data})
		}
		sh.spool.Heads[a.Stream], sh.spool.parcels[a.Stream] = a.To, parcels
		return sh.spool.Horizons(a.Streams), nil
	})
}

func (s source) ReadSpool(ctx context.Context, epoch uint64, stream int, from uint64) (side.Parcel, error) {
	return withSpool(ctx, s, Call{Method: "ReadSpool"}, func(sh *shard) (side.Parcel, error) {
		for _, parcel := range sh.spool.of(epoch).parcels[stream] {
			if parcel.Number >= from {
				return parcel, nil
			}
		}
		return side.Parcel{}, nil
	})
}

func (s source) CloseSpool(ctx context.Context, attempt uint64) error {
	return s.eachPrepared(ctx, "CloseSpool", func(sh *shard) { sh.spool.ClosedBy = max(sh.spool.ClosedBy, attempt) })
}

func (s source) DropSpool(ctx context.Context, epoch uint64) error {
	return s.eachPrepared(ctx, "DropSpool", func(sh *shard) {
		if sh.spool.epoch <= epoch {
			sh.spool.Heads, sh.spool.parcels = nil, nil
		}
	})
}
