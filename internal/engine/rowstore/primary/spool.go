package primary

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"sort"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/engine/raftlog"
	"github.com/tidemark/tidemark/internal/engine/rowstore/rowpb"
	"github.com/tidemark/tidemark/internal/engine/rowstore/wire"
)

// spool is that of the migration's latest epoch. Its parcels stay in the entries that brought them, which the log keeps.
// ClosedBy is in the control record.
type spool struct {
	side.SpoolState
	epoch   uint64
	parcels map[uint32][]*rowpb.Spool_Parcel
}

func firstFrom(parcels []*rowpb.Spool_Parcel, number uint64) int {
	return sort.Search(len(parcels), func(i int) bool { return parcels[i].Number >= number })
}

// with returns the spool as an entry's appends leave it.
func (s spool) with(index uint64, appends []*rowpb.SpoolAppend) spool {
	s.Heads, s.parcels = maps.Clone(s.Heads), maps.Clone(s.parcels)
	for _, a := range appends {
		if a.Epoch != s.epoch {
			s = spoolOf(&rowpb.Spool{Epoch: a.Epoch})
		}
		parcels := s.parcels[a.To.Stream]
		if from, to := firstFrom(parcels, a.TrimFrom), firstFrom(parcels, a.TrimTo); from == 0 {
			parcels = parcels[to:]
		} else if from < to {
			parcels = slices.Concat(parcels[:from], parcels[to:])
		}
		if len(a.Data) > 0 { // No earlier state looks past the end of its slice.
			parcels = append(parcels, &rowpb.Spool_Parcel{Stream: a.To.Stream, Number: a.To.Appends, Index: index})
		}
		s.parcels[a.To.Stream] = parcels
		maps.Copy(s.Heads, wire.ToSpoolHeads(a.To))
	}
	return s
}

// unneeded returns the last log index before every parcel.
func (s spool) unneeded() uint64 {
	last := uint64(math.MaxUint64)
	for _, parcels := range s.parcels {
		if len(parcels) > 0 {
			last = min(last, parcels[0].Index-1)
		}
	}
	return last
}

func (s spool) message() *rowpb.Spool {
	return &rowpb.Spool{Epoch: s.epoch, Heads: wire.FromSpoolHeads(s.Heads), Parcels: slices.Concat(slices.Collect(maps.Values(s.parcels))...)}
}

func spoolOf(m *rowpb.Spool) spool {
	s := spool{SpoolState: side.SpoolState{Heads: wire.ToSpoolHeads(m.GetHeads()...)}, epoch: m.GetEpoch(), parcels: map[uint32][]*rowpb.Spool_Parcel{}}
	for _, p := range m.GetParcels() {
		s.parcels[p.Stream] = append(s.parcels[p.Stream], p)
	}
	return s
}

func (r *round) appendSpool(a *rowpb.SpoolAppend) error {
	s, stream := r.state.spool, a.GetTo().GetStream()
	s.ClosedBy = r.state.control.GetSpoolClosedBy()
	latest := max(s.epoch, r.state.control.GetSpoolDropped()+1)
	switch err := s.Refusal(latest, r.state.fence(), side.SpoolAppend{Epoch: a.GetEpoch(), Stream: int(stream), To: side.SpoolHead{Appends: a.GetTo().GetAppends()}}); {
	case err != nil:
		return err
	case slices.ContainsFunc(r.entry.Spooled, func(other *rowpb.SpoolAppend) bool { return other.To.Stream == stream }):
		return side.ErrCursorMoved
	case r.noRoom != nil:
		return r.noRoom
	}
	r.entry.Spooled, r.spooledBytes, r.ended = append(r.entry.Spooled, a), r.spooledBytes+len(a.Data), a.Epoch != s.epoch
	return nil
}

// endSpool closes the spool under an attempt, and drops those up to an epoch.
func (r *round) endSpool(attempt, epoch uint64) {
	control := r.control()
	control.SpoolClosedBy, control.SpoolDropped = max(control.SpoolClosedBy, attempt), max(control.SpoolDropped, epoch)
	r.setControl(control)
}

// ReadSpool returns the spool's heads, or one of its parcels.
func (n *node) ReadSpool(ctx context.Context, request *rowpb.SpoolRequest) (*rowpb.SpoolReply, error) {
	s, err := n.current(ctx)
	if err != nil {
		return nil, err
	}
	reply := &rowpb.SpoolReply{Refusal: wire.Refuse(s.inMigration(request.Migration)), ClosedBy: s.control.GetSpoolClosedBy()}
	switch parcels := s.spool.parcels[request.GetStream()]; {
	case reply.Refusal != nil || s.spool.epoch != request.Epoch:
	case request.Stream == nil:
		reply.Heads = wire.FromSpoolHeads(s.spool.Heads)
	case firstFrom(parcels, request.From) < len(parcels):
		parcel := parcels[firstFrom(parcels, request.From)]
		reply.Number = parcel.Number
		reply.Data, err = n.readParcel(ctx, parcel)
	}
	return reply, err
}

func (n *node) readParcel(ctx context.Context, parcel *rowpb.Spool_Parcel) ([]byte, error) {
	entries, err := n.feed.read(ctx, n.log, parcel.Index, parcel.Index)
	if errors.Is(err, side.ErrHistoryLost) { // This replica may have begun from a snapshot.
		return nil, &raftlog.NotLeaderError{Leader: raftlog.NoLeader, Cause: errors.New("the replica's log lacks a parcel of the spool")}
	} else if err != nil {
		return nil, err
	}
	spooled := entries[0].Spooled
	return spooled[slices.IndexFunc(spooled, func(a *rowpb.SpoolAppend) bool { return a.To.Stream == parcel.Stream })].Data, nil
}
