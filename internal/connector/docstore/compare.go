package docstore

import (
	"bytes"
	"context"
	"sync/atomic"

	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
	"github.com/tidemark/tidemark/internal/engine/docstore/wire"
	"github.com/tidemark/tidemark/internal/record"
	"github.com/tidemark/tidemark/internal/side"
)

// digestPageBytes of keys and digests end a shard's reply.
const digestPageBytes = 512 << 10

// Compare has every shard list its keys in the chunk's range, each with the
// digest of its document, and merges the lists with the chunk.
func (s *Side) Compare(ctx context.Context, t *record.Table, chunk side.Chunk, doubt func([]side.Entry, []record.Key) error) (int64, error) {
	byShard := make([][]*side.Entry, len(s.groups))
	for i := range chunk.Entries {
		shard := s.shardOf(t, chunk.Entries[i].Key)
		byShard[shard] = append(byShard[shard], &chunk.Entries[i])
	}
	var keys atomic.Int64
	err := inParallel(len(s.groups), maxFanOut, func(shard int) error {
		m := merge{prover: prover{table: s.table(t)}, wanted: byShard[shard]}
		defer func() { keys.Add(m.keys) }()
		span := &pb.Span{Collection: m.table.collection, From: chunk.Covered.From, To: chunk.Covered.To}
		for more := true; more; {
			reply, err := ask(ctx, s, shard, pb.ShardClient.Scan, &pb.ScanRequest{Span: span, MaxBytes: digestPageBytes, Digests: true})
			if err == nil {
				err = eachPair(reply.Entries, m.stored)
			}
			if err != nil {
				return err
			}
			if span.From, more = reply.Next, len(reply.Next) > 0; !more {
				m.missing(len(m.wanted))
			}
			if len(m.unproven)+len(m.extra) == 0 {
				continue
			}
			if err := doubt(m.unproven, m.extra); err != nil {
				return err
			}
			m.unproven, m.extra = nil, nil
		}
		return nil
	})
	return keys.Load(), err
}

// merge walks one shard's part of a chunk beside the shard's own keys.
type merge struct {
	prover
	wanted   []*side.Entry
	keys     int64
	unproven []side.Entry
	extra    []record.Key
}

// missing passes the next n wanted entries, which the shard does not have.
func (m *merge) missing(n int) {
	for _, entry := range m.wanted[:n] {
		m.unproven = append(m.unproven, *entry)
	}
	m.wanted = m.wanted[n:]
}

func (m *merge) stored(key, digest []byte) error {
	m.keys++
	for len(m.wanted) > 0 && bytes.Compare(m.wanted[0].Key, key) < 0 {
		m.missing(1)
	}
	if len(m.wanted) == 0 || !bytes.Equal(m.wanted[0].Key, key) {
		m.extra = append(m.extra, key)
		return nil
	}
	if !bytes.Equal(m.digest(m.wanted[0].Row), digest) {
		m.unproven = append(m.unproven, *m.wanted[0])
	}
	m.wanted = m.wanted[1:]
	return nil
}

// prover works out the digest that proves a row to be stored.
type prover struct {
	table      *table
	document   []byte
	mappedBack record.Row
	sum        [wire.DigestBytes]byte
}

// digest returns that of a row's document, until the next call. It returns nil
// unless the document maps back to the row, so a mapping that loses something shows.
func (p *prover) digest(row record.Row) []byte {
	if row == nil {
		return nil
	}
	var err error
	if p.document, err = p.table.appendDocument(p.document[:0], row); err != nil {
		return nil
	}
	if p.mappedBack, err = p.table.codec.AppendRow(p.mappedBack[:0], p.document); err != nil || !bytes.Equal(p.mappedBack, row) {
		return nil
	}
	p.sum = wire.Digest(p.document)
	return p.sum[:]
}
