package storage

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"github.com/zeebo/xxh3"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/engine/rowstore/rowpb"
	"github.com/tidemark/tidemark/internal/engine/rowstore/wire"
)

// A brand takes the place of the sum of a damaged row that no copy could mend. It matches no row, so the
// application is refused the key until a write gives it a sum again. It also says whom the damage was reported to.
const brandBytes = record.SumBytes + 1

// brandOf returns the brand of a row, which is nil if the damage has removed it.
func brandOf(migration string, row []byte) []byte {
	return append(binary.BigEndian.AppendUint64(nil, xxh3.HashSeed(row, xxh3.HashString(migration))), 0)
}

// brand brands every row of a span that does not match its sum.
func (n *node) brand(w *writer, migration string, span *rowpb.Span) (err error) {
	view, err := n.db.NewIter(nil)
	if err != nil {
		return err
	}
	return errors.Join(eachDamaged(view, span, func(key, row, _ []byte) {
		w.put(sumSpace, wire.AppendAddress(nil, span.GetTable(), key), brandOf(migration, row))
	}), view.Close())
}

// unsettled leaves out the damage that a migration has been told of, unless a peer can now mend it.
func (n *node) unsettled(ctx context.Context, view *pebble.Iterator, request *rowpb.ScrubRequest, found []*rowpb.Span) (left []*rowpb.Span, _ error) {
	ctx, cancel := context.WithTimeout(ctx, 3*mendTimeout)
	defer cancel()
	for _, span := range found {
		told := request.Migration != ""
		err := eachDamaged(view, span, func(_, row, sum []byte) { told = told && bytes.Equal(sum, brandOf(request.Migration, row)) })
		if err != nil {
			return nil, err
		}
		if told {
			if _, mendable := n.soundCopy(ctx, request.View, span); !mendable {
				continue
			}
		}
		left = append(left, span)
	}
	return left, nil
}

// acceptRows gives a true sum to each key of some tables that is branded, or whose row a damaged file held.
func (n *node) acceptRows(ctx context.Context, tables []uint32) error {
	refused := map[string][]byte{}
	for _, table := range tables {
		sums, err := n.db.NewIter(sumSpace.within(&rowpb.Span{Table: table}))
		if err != nil {
			return err
		}
		for sums.First(); sums.Valid(); sums.Next() {
			if address := sums.Key()[1:]; len(sums.Value()) == brandBytes || n.losses.Missing(address) {
				refused[string(address)] = bytes.Clone(sums.Value())
			}
		}
		if err := sums.Close(); err != nil {
			return err
		}
	}
	if len(refused) == 0 {
		return nil
	}
	return n.rewrite(ctx, &rowpb.View{At: n.history.position().message()}, func(w *writer, _ point) (err error) {
		snapshot := n.db.NewSnapshot()
		finder := snapshot.NewFinder()
		defer func() { err = errors.Join(err, finder.Close(), snapshot.Close()) }()
		for key, sum := range refused {
			address := wire.Address(key)
			unwritten, err := finder.Holds(sumSpace.at(nil, address), sum)
			if err != nil {
				return err
			}
			row, _, err := finder.Find(rowSpace.at(nil, address))
			if err != nil {
				return err
			} else if unwritten {
				w.putSum(address, row)
			}
		}
		return nil
	})
}
