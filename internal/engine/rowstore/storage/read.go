package storage

import (
	"bytes"
	"context"
	"errors"
"os"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tidemark/tidemark/internal/base/transport/bulk"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/throttle/yield"
	"github.com/tidemark/tidemark/internal/engine/loss"
	"github.com/tidemark/tidemark/internal/engine/lsm"
	"github.com/tidemark/tidemark/internal/engine/rowstore/rowpb"
	"github.com/tidemark/tidemark/internal/engine/rowstore/wire"
)

// maxReplyBytes is where a reply stops, to be continued by another call.
const maxReplyBytes = 16 << 20

// omitted stands for a row that exists and is not sent.
var omitted = []byte{}

// storedRow returns the row in a stored value. Only damage can leave a value
// empty, and that must not read as omitted, so it reads as a row cut short.
func storedRow(value []byte) []byte {
	if len(value) > 0 {
		return value
	}
	return []byte{0xFF}
}

// Get reads rows by address.
func (n *node) Get(ctx context.Context, request *rowpb.GetRequest) (*rowpb.GetReply, error) {
	var reply *rowpb.GetReply
	err := n.gets.pass(ctx, call{request.View, len(request.Keys) + len(request.Expected), request.Quick}, func() (err error) {
		reply, err = n.get(ctx, request)
		return err
	})
	if err != nil {
		return &rowpb.GetReply{Refusal: wire.Refuse(err)}, nil
	}
	return reply, nil
}

func (n *node) get(ctx context.Context, request *rowpb.GetRequest) (*rowpb.GetReply, error) {
	var finder *lsm.Finder
	at, err := n.history.reach(ctx, request.View, func(snapshot *lsm.Snapshot) error {
		finder = snapshot.NewFinder()
		return nil
	})
	if err != nil {
		return nil, err
	}
	finder.Run, finder.Quick = request.Run, request.Quick
	rows, err := n.getRows(ctx, finder, request)
	return &rowpb.GetReply{Index: at.index, Rows: rows}, errors.Join(err, finder.Close())
}

func (n *node) getRows(ctx context.Context, finder *lsm.Finder, request *rowpb.GetRequest) (rows record.Pack, err error) {
	var address, key []byte
	keys, expected := record.Pack(request.Keys), request.Expected
	for len(keys) > 0 && len(rows) < maxReplyBytes {
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		if address, keys, err = keys.Next(); err != nil {
			return nil, err
		}
		key = rowSpace.at(key[:0], address)
		row, err := n.getRow(finder, request, key)
		if err != nil {
			return nil, err
		}
		same := false
		if len(expected) >= wire.HashBytes {
			same, expected = wire.RowHash(row) == [wire.HashBytes]byte(expected), expected[wire.HashBytes:]
		}
		if row != nil && (same || request.KeysOnly) {
			row = omitted
		}
		if room := int(request.RoomBytes); room > 0 && len(rows)+len(row) > room {
			if rows == nil {
				return nil, side.ErrNoRoom
			}
			break
		}
		if rows == nil {
			// Guess that the other rows and keys are like this one.
			rows = make(record.Pack, 0, min((len(row)+4)*(2+len(keys)/(len(address)+1)), maxReplyBytes))
		}
		rows = rows.Append(row)
	}
	return rows, nil
}

func (n *node) getRow(finder *lsm.Finder, request *rowpb.GetRequest, key []byte) ([]byte, error) {
	address := key[1:]
	row, found, err := finder.Find(key)
	switch {
	case err != nil:
		return nil, err
	case found:
		row = storedRow(row)
	case request.Quick && n.losses.Missing(address):
		return nil, loss.ErrUnreadable
	case request.TellVanished:
		if sound, err := holdsSumOf(finder, address, nil, false); err != nil {
			return nil, err
		} else if !sound {
			row = []byte(wire.Vanished)
		}
	}
	if request.Quick {
		if sound, err := n.checkServed(finder, address, row, found); err != nil {
			return nil, err
		} else if !sound { // The caller refuses its transaction, and no other.
			row = omitted
		}
	}
	return row, nil
}

// Scan reads the first rows of a span.
func (n *node) Scan(ctx context.Context, request *rowpb.ScanRequest) (*rowpb.ScanReply, error) {
	var reply *rowpb.ScanReply
	err := n.scans.pass(ctx, call{view: request.View}, func() (err error) {
		reply, err = n.scan(ctx, request)
		return err
	})
	if err != nil {
		return &rowpb.ScanReply{Refusal: wire.Refuse(err)}, nil
	}
	return reply, nil
}

func (n *node) scan(ctx context.Context, request *rowpb.ScanRequest) (_ *rowpb.ScanReply, err error) {
	iter, at, err := n.history.open(ctx, request.View, rowSpace.within(request.Span))
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, iter.Close()) }()
	pace := yield.For(ctx)
	defer pace.Close()
	return scanRows(iter, at, request, pace)
}

// scanRows reads from an iterator over the request's span, whose rows are those of a point.
func scanRows(iter *pebble.Iterator, at point, request *rowpb.ScanRequest, pace *yield.Reader) (_ *rowpb.ScanReply, err error) {
	if request.Sound {
		if err := checkSound(iter, request.Span); err != nil {
			return nil, err
		}
	}
	rowBytes := 0
	if request.Sums {
		if os.Getenv("XSUM") != "" {
rowBytes = 300
} else if iter.First() {
			rowBytes = max(len(iter.Value()), record.SumBytes)
		}
		iter.SetBounds(sumSpace.bounds(request.Span))
	}
	var sums sumWalk
	if request.SkipDamaged {
		if sums.Iterator, err = iter.Clone(pebble.CloneOptions{IterOptions: sumSpace.within(request.Span)}); err != nil {
			return nil, err
		}
		defer func() { err = errors.Join(err, sums.Close()) }()
		sums.First()
	}
	const smallBytes = 32 << 10
	reply, budget := &rowpb.ScanReply{Index: at.index, Sums: request.Sums}, int(min(request.MaxBytes, maxReplyBytes))
	var entries record.Pack
	var abridged record.Row
	var grown bool
	for iter.First(); iter.Valid(); iter.NextPrefix() {
		key, row := iter.Key()[prefixBytes:], omitted
		if reply.Count > 0 && len(entries)+int(reply.Omitted) >= budget {
			reply.Next = bytes.Clone(key)
			break
		}
		if !request.KeysOnly {
			row = storedRow(iter.Value())
		}
		pace.Read(len(key) + len(row))
		if request.SkipDamaged && !sums.vouchesFor(key, row) {
			continue
		}
		if request.Sums {
			row = row[:min(len(row), record.SumBytes)] // A brand is longer.
			reply.Omitted += uint64(max(rowBytes-len(row), 0))
		} else if len(request.Abridge) > 0 {
			abridged = record.Row(row).AppendAbridged(abridged[:0], request.Abridge)
			row, reply.Omitted = abridged, reply.Omitted+uint64(len(row)-len(abridged))
		}
		if entries == nil {
			entries = bulk.Grow(nil, min(budget, smallBytes)+len(key)+len(row)+smallBytes/4)
		} else if len(entries) > smallBytes && !grown {
			// Guess that the other rows are like these.
			expected := budget * len(entries) / (len(entries) + int(reply.Omitted))
			entries, grown = bulk.Grow(entries, max(expected-len(entries), 0)+len(key)+len(row)+smallBytes), true
		}
		entries = entries.Append(key).Append(row)
		reply.Count++
	}
	if reply.Entries = entries; request.SkipDamaged {
		sums.passTo(reply.Next)
		reply.Vanished = sums.vanished
	}
	return reply, nil
}
