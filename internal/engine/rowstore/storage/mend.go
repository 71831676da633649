package storage

import (
	"context"
	"errors"
	"time"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/engine/rowstore/rowpb"
	"github.com/tidemark/tidemark/internal/engine/rowstore/wire"
)

// mendTimeout bounds how long a silent peer keeps the node from the log.
const mendTimeout = 500 * time.Millisecond

// Mend replaces a span with a sound copy of it, or failing that brands its damaged rows.
func (n *node) Mend(ctx context.Context, request *rowpb.MendRequest) (*rowpb.Done, error) {
	err := n.rewrite(ctx, request.View, func(w *writer, at point) (err error) {
		w.clear(damageSpace, request.Span)
		content, sound := n.soundCopy(ctx, &rowpb.View{At: at.message(), Exact: true}, request.Span)
		if !sound {
			return n.brand(w, request.Migration, request.Span)
		}
		for _, s := range []space{rowSpace, sumSpace} {
			w.clear(s, request.Span)
		}
		for len(content) > 0 {
			var key, row []byte
			if key, row, content, err = content.NextPair(); err != nil {
				return err
			}
			address := wire.AppendAddress(nil, request.Span.GetTable(), key)
			w.put(rowSpace, address, row)
			w.putSum(address, row)
		}
		return nil
	})
	return &rowpb.Done{Refusal: wire.Refuse(err)}, nil
}

// soundCopy returns a span's keys and rows from a peer that answers, and is sound there.
func (n *node) soundCopy(ctx context.Context, view *rowpb.View, span *rowpb.Span) (_ record.Pack, found bool) {
	for _, peer := range n.peers.Nodes {
		content, err := scanAll(span, func(rest *rowpb.Span) (*rowpb.ScanReply, error) {
			ctx, cancel := context.WithTimeout(ctx, mendTimeout)
			defer cancel()
			return wire.Checked(peer.Scan(ctx, &rowpb.ScanRequest{View: view, Span: rest, MaxBytes: maxReplyBytes, Sound: true}))
		})
		if err == nil {
			return content, true
		}
	}
	return nil, false
}

func scanAll(span *rowpb.Span, scan func(*rowpb.Span) (*rowpb.ScanReply, error)) (content record.Pack, err error) {
	for from := span.GetFrom(); ; {
		reply, err := scan(&rowpb.Span{Table: span.GetTable(), From: from, To: span.GetTo()})
		if err != nil {
			return nil, err
		}
		if content, from = append(content, reply.Entries...), reply.Next; from == nil {
			return content, nil
		}
	}
}

// Corrupt changes stored rows and leaves their sums as they are.
func (n *node) Corrupt(ctx context.Context, request *rowpb.CorruptRequest) (*rowpb.Done, error) {
	if !n.config.AllowTamper {
		return &rowpb.Done{Refusal: wire.Refuse(wire.ErrNoTamper)}, nil
	}
	err := n.rewrite(ctx, request.View, func(w *writer, _ point) error {
		changes, err := wire.Changes(request.Changes).Decode()
		for _, change := range changes {
			w.put(rowSpace, change.Address, change.Row)
		}
		return err
	})
	return &rowpb.Done{Refusal: wire.Refuse(err)}, nil
}

// rewrite durably changes rows outside the log, while the node stands still at
// or after a view. No later read sees the rows as they were.
func (n *node) rewrite(ctx context.Context, view *rowpb.View, change func(*writer, point) error) error {
	if err := n.history.await(ctx, view); err != nil {
		return err
	}
	err := func() error {
		n.writing.Lock()
		defer n.writing.Unlock()
		at, w := n.history.position(), &writer{Batch: n.db.NewBatch(0)}
		if at.index == 0 {
			return errors.New("the storage node is being rebuilt")
		}
		if err := change(w, at); err != nil {
			return errors.Join(err, w.Close())
		}
		n.noting.Lock()
		err := w.commit()
		if n.noting.Unlock(); err != nil {
			return err
		}
		n.history.reset(at, n.db.NewSnapshot())
		return nil
	}()
	if err != nil {
		return err
	}
	return n.db.Flush()
}
