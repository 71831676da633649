package docstore

import (
	"bytes"
	"context"
	"math/rand/v2"
	"sync/atomic"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
	"github.com/tidemark/tidemark/internal/engine/docstore/wire"
)

const (
	// So many bytes of keys and digests, or of documents, end a shard's reply.
	digestPageBytes   = 512 << 10
	documentPageBytes = 1 << 20
	comparesAtATime   = 32
)

// Abridged lists the columns that a document holds byte for byte.
func (s *Side) Abridged(t *record.Table) []uint32 {
	columns, _ := s.table(t).codec.Verbatim()
	return columns
}

// Compare has every shard list its keys in the chunk's range, each with the
// digest of its abridged document, and merges the lists with the chunk. For a chunk of sums
// the shards send whole documents, and each is mapped back to a row and summed.
func (s *Side) Compare(ctx context.Context, t *record.Table, chunk side.Chunk, doubt func(unproven, extra []record.Key) error) (int64, error) {
	mapped := s.table(t)
	_, abridged := mapped.codec.Verbatim()
	merges := s.expect(mapped, chunk)
	// If all began at shard 0, the workers would ask the same few shards at a time.
	first := rand.IntN(len(merges))
	var keys atomic.Int64
	err := inParallel(len(merges), comparesAtATime, func(i int) error {
		shard := (first + i) % len(merges)
		m := merges[shard]
		defer func() { keys.Add(m.keys) }()
		span := &pb.Span{Collection: mapped.collection, From: chunk.Covered.From, To: chunk.Covered.To}
		request, stored := &pb.ScanRequest{Span: span, MaxBytes: digestPageBytes, Digests: true, Abridge: abridged}, m.stored
		if chunk.Sums {
			p := prover{table: mapped}
			request = &pb.ScanRequest{Span: span, MaxBytes: documentPageBytes}
			stored = func(key, document []byte) error { return m.stored(key, p.rowSum(document)) }
		}
		for more := true; more; {
			reply, err := ask(ctx, s, shard, pb.ShardClient.Scan, request)
			if err == nil {
				err = eachPair(reply.Entries, stored)
			}
			if span.From, more = reply.GetNext(), len(reply.GetNext()) > 0; err == nil && !more {
				err = m.missing()
			}
			if err != nil {
				return err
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

// expect works out what each shard should list. It takes the rows as they lie
// in memory, which is much faster than a shard's at a time.
func (s *Side) expect(t *table, chunk side.Chunk) []merge {
	entries := chunk.Entries
	merges, p := make([]merge, len(s.groups)), prover{table: t}
	share := len(entries)/len(merges)*5/4 + 1
	for i := range entries {
		entry := &entries[i]
		m := &merges[s.shardOf(t.Table, entry.Key)]
		if m.expected == nil {
			m.expected = make(record.Pack, 0, share*(len(entry.Key)+wire.DigestBytes+2))
		}
		digest := []byte(entry.Row)
		if !chunk.Sums {
			digest = p.digest(entry.Row)
		}
		m.expected = m.expected.Append(entry.Key).Append(digest)
	}
	return merges
}

// merge walks one shard's part of a chunk beside the shard's own keys.
type merge struct {
	// expected has the keys that are still to come, each with its digest.
	expected        record.Pack
	keys            int64
	unproven, extra []record.Key
}

// missing passes the keys that are left, which the shard does not have.
func (m *merge) missing() error {
	return eachPair(m.expected, func(key, _ []byte) error {
		m.unproven = append(m.unproven, key)
		return nil
	})
}

func (m *merge) stored(key, digest []byte) error {
	m.keys++
	for len(m.expected) > 0 {
		wantedKey, wantedDigest, rest, err := m.expected.NextPair()
		order := bytes.Compare(wantedKey, key)
		if err != nil {
			return err
		} else if order > 0 {
			break
		}
		if order < 0 || wantedDigest == nil || !bytes.Equal(wantedDigest, digest) {
			m.unproven = append(m.unproven, wantedKey)
		}
		if m.expected = rest; order == 0 {
			return nil
		}
	}
	m.extra = append(m.extra, key)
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
	if p.mappedBack, err = p.table.codec.AppendRow(p.mappedBack[:0], p.document); err != nil || !p.table.Matches(row, p.mappedBack) {
		return nil
	}
	p.sum = wire.Digest(p.document)
	return p.sum[:]
}

// rowSum returns the sum of the row that a document maps back to, until the next call, or nil if there is none.
func (p *prover) rowSum(document []byte) []byte {
	var err error
	if p.mappedBack, err = p.table.codec.AppendRow(p.mappedBack[:0], document); err != nil {
		return nil
	}
	sum := p.mappedBack.Sum()
	return append(p.sum[:0], sum[:]...)
}
