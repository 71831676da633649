package storage

import (
	"bytes"
	"context"
	"errors"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/throttle/yield"
	"github.com/tidemark/tidemark/internal/engine/lsm"
	"github.com/tidemark/tidemark/internal/engine/rowstore/rowpb"
	"github.com/tidemark/tidemark/internal/engine/rowstore/wire"
)

// Damaged rows within this many rows and bytes of each other are one damage.
const (
	bucketRows  = 1024
	bucketBytes = 1 << 20
)

// inspection is the outcome of comparing a span's rows with their sums.
type inspection struct {
	damaged []*rowpb.Span
	bytes   int64
	// next is the first key that was not compared, if there is one.
	next []byte
}

// inspect walks a span's rows and sums side by side, which finds changed,
// removed and added rows alike. It compares at least one key, and shows visit, if set, each that is damaged.
func inspect(view *pebble.Iterator, span *rowpb.Span, budget int64, pace *yield.Reader, visit func(key, row, sum []byte)) (found inspection, err error) {
	rows, err := view.Clone(pebble.CloneOptions{IterOptions: rowSpace.within(span)})
	if err != nil {
		return found, err
	}
	defer func() { err = errors.Join(err, rows.Close()) }()
	sums, err := view.Clone(pebble.CloneOptions{IterOptions: sumSpace.within(span)})
	if err != nil {
		return found, err
	}
	defer func() { err = errors.Join(err, sums.Close()) }()

	var compared, bucketEndRows, bucketEndBytes int64
	rows.First()
	sums.First()
	for ; rows.Valid() || sums.Valid(); compared++ {
		order, key := firstOf(rows, sums)
		if compared > 0 && found.bytes >= budget {
			found.next = bytes.Clone(key)
			break
		}
		var row, sum []byte
		if order <= 0 {
			row = rows.Value()
		}
		if order >= 0 {
			sum = sums.Value()
		}
		if order != 0 || !matches(row, sum) {
			if visit != nil {
				visit(key, row, sum)
			}
			if compared >= bucketEndRows || found.bytes >= bucketEndBytes {
				bucketEndRows, bucketEndBytes = compared+bucketRows, found.bytes+bucketBytes
				found.damaged = append(found.damaged, &rowpb.Span{Table: span.Table, From: bytes.Clone(key)})
			}
			found.damaged[len(found.damaged)-1].To = append(bytes.Clone(key), 0)
		}
		found.bytes += int64(len(key) + len(row))
		if order <= 0 {
			pace.Read(len(key) + len(row))
			rows.Next()
		}
		if order >= 0 {
			sums.Next()
		}
	}
	return found, nil
}

func matches(row, storedSum []byte) bool {
	sum := record.Row(row).Sum()
	return bytes.Equal(sum[:], storedSum)
}

// firstOf compares the keys of two iterators, of which one may have ended, and
// returns the lesser.
func firstOf(rows, sums *pebble.Iterator) (order int, key []byte) {
	switch {
	case !sums.Valid():
		order = -1
	case !rows.Valid():
		order = 1
	default:
		order = bytes.Compare(rows.Key()[prefixBytes:], sums.Key()[prefixBytes:])
	}
	if order > 0 {
		return order, sums.Key()[prefixBytes:]
	}
	return order, rows.Key()[prefixBytes:]
}

func eachDamaged(view *pebble.Iterator, span *rowpb.Span, visit func(key, row, sum []byte)) error {
	_, err := inspect(view, span, math.MaxInt64, nil, visit)
	return err
}

func checkSound(view *pebble.Iterator, span *rowpb.Span) error {
	found, err := inspect(view, span, math.MaxInt64, nil, nil)
	if err == nil && len(found.damaged) > 0 {
		return wire.ErrDamaged
	}
	return err
}

// Scrub checks the next part of some tables. Its place is an address.
func (n *node) Scrub(ctx context.Context, request *rowpb.ScrubRequest) (*rowpb.ScrubReply, error) {
	if request.OnlyMissing {
		reply := new(rowpb.ScrubReply)
		n.reportLosses(request, reply)
		return reply, nil
	}
	var reply *rowpb.ScrubReply
	err := n.scans.pass(ctx, call{view: request.View}, func() (err error) {
		reply, err = n.scrub(ctx, request)
		return err
	})
	if err != nil {
		return &rowpb.ScrubReply{Refusal: wire.Refuse(err)}, nil
	}
	return reply, nil
}

func (n *node) scrub(ctx context.Context, request *rowpb.ScrubRequest) (_ *rowpb.ScrubReply, err error) {
	view, _, err := n.history.open(ctx, request.View, nil)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, view.Close()) }()
	if err := n.db.Patrol(int64(request.MaxBytes), len(request.Resume) == 0); err != nil {
		return nil, err
	}
	report := func(span *rowpb.Span, found []*rowpb.Span) ([]*rowpb.Span, error) {
		found, err := n.unsettled(ctx, view, request, found)
		if err != nil {
			return nil, err
		}
		return n.remember(span, found)
	}
	reply := n.scrubAside(ctx, view, request)
	if reply == nil {
		pace := yield.For(ctx)
		defer pace.Close()
		if reply, err = scrubRows(view, request, pace, report); err != nil {
			return nil, err
		}
	}
	if len(request.Resume) == 0 {
		n.reportLosses(request, reply)
	}
	return reply, nil
}

// scrubRows takes one step. It gives report the damage that it found in each span, and returns what that says.
func scrubRows(view *pebble.Iterator, request *rowpb.ScrubRequest, pace *yield.Reader, report func(*rowpb.Span, []*rowpb.Span) ([]*rowpb.Span, error)) (*rowpb.ScrubReply, error) {
	reply, place := new(rowpb.ScrubReply), wire.Address(request.Resume)
	if len(place) == 0 {
		place = wire.AppendAddress(nil, 0, nil)
	} else if !place.Valid() {
		return nil, record.ErrMalformed
	}
	for _, table := range slices.Sorted(slices.Values(request.Tables)) {
		span := &rowpb.Span{Table: table}
		if table < place.Table() {
			continue
		} else if table == place.Table() {
			span.From = place.Key()
		}
		found, err := inspect(view, span, int64(request.MaxBytes)-reply.Bytes, pace, nil)
		if err != nil {
			return nil, err
		}
		span.To = found.next
		damaged, err := report(span, found.damaged)
		if err != nil {
			return nil, err
		}
		reply.Damaged, reply.Bytes = append(reply.Damaged, damaged...), reply.Bytes+found.bytes
		if found.next != nil {
			reply.Resume = wire.AppendAddress(nil, table, found.next)
			break
		}
	}
	return reply, nil
}

// checkServed reports whether a row that the application reads agrees with its sum, and leaves the scrub's note of new damage.
// A later write would get a good sum, so the scrub would come too late.
func (n *node) checkServed(finder *lsm.Finder, address wire.Address, row record.Row, found bool) (sound bool, _ error) {
	if sound, err := holdsSumOf(finder, address, row, found); sound || err != nil {
		return sound, err
	}
	// The read may be from before a mend or an acceptance, which its note must not undo.
	n.noting.Lock()
	defer n.noting.Unlock()
	if settled, err := n.isSoundNow(address); settled || err != nil {
		return false, err
	}
	if sum, closer, err := n.db.Get(sumSpace.at(nil, address)); err == nil {
		branded := len(sum) == brandBytes
		if err := closer.Close(); err != nil || branded {
			return false, err
		}
	}
	if _, closer, err := n.db.Get(damageSpace.at(nil, address)); err == nil { // a longer span may start here
		return false, closer.Close()
	} else if !errors.Is(err, pebble.ErrNotFound) {
		return false, err
	}
	// It needs no flush, since no later write reaches the disk before it.
	w := &writer{Batch: n.db.NewBatch(0)}
	w.put(damageSpace, address, append(bytes.Clone(address.Key()), 0))
	return false, w.commit()
}

// remember stores new damage, and returns all that starts in a span and has
// not been mended. Damage outlives a later write to its rows, since it may have
// been read meanwhile.
func (n *node) remember(span *rowpb.Span, found []*rowpb.Span) ([]*rowpb.Span, error) {
	known, err := n.damageIn(span)
	if err != nil {
		return nil, err
	}
	found = slices.DeleteFunc(found, func(d *rowpb.Span) bool {
		i, exact := slices.BinarySearchFunc(known, d.From, func(k *rowpb.Span, from []byte) int { return bytes.Compare(k.From, from) })
		if !exact {
			i--
		}
		return i >= 0 && bytes.Compare(d.To, known[i].To) <= 0
	})
	if len(found) == 0 {
		return known, nil
	}
	w := &writer{Batch: n.db.NewBatch(0)}
	for _, d := range found {
		w.put(damageSpace, wire.AppendAddress(nil, d.Table, d.From), d.To)
	}
	if err := errors.Join(w.commit(), n.db.Flush()); err != nil {
		return nil, err
	}
	return n.damageIn(span)
}

func (n *node) damageIn(span *rowpb.Span) (damaged []*rowpb.Span, err error) {
	iter, err := n.db.NewIter(damageSpace.within(span))
	if err != nil {
		return nil, err
	}
	for iter.First(); iter.Valid(); iter.Next() {
		damaged = append(damaged, &rowpb.Span{Table: span.Table, From: bytes.Clone(iter.Key()[prefixBytes:]), To: bytes.Clone(iter.Value())})
	}
	return damaged, iter.Close()
}

func holdsSumOf(finder *lsm.Finder, address wire.Address, row record.Row, found bool) (bool, error) {
	var want []byte
	if found {
		sum := row.Sum()
		want = sum[:]
	}
	return finder.Holds(sumSpace.at(nil, address), want)
}

func (n *node) isSoundNow(address wire.Address) (sound bool, err error) {
	snapshot := n.db.NewSnapshot()
	finder := snapshot.NewFinder()
	row, found, err := finder.Find(rowSpace.at(nil, address))
	if err == nil {
		sound, err = holdsSumOf(finder, address, row, found)
	}
	return sound, errors.Join(err, finder.Close(), snapshot.Close())
}
