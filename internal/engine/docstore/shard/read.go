package shard

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/internal/base/transport/bulk"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/throttle/yield"
	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
	"github.com/tidemark/tidemark/internal/engine/docstore/fields"
	"github.com/tidemark/tidemark/internal/engine/docstore/wire"
	"github.com/tidemark/tidemark/internal/engine/lsm"
)

const (
	// maxReplyBytes is where a reply of documents stops.
	maxReplyBytes   = 16 << 20
	firstReplyBytes = 16 << 10
)

// ownKey returns a document's own key, or nil for nil.
func ownKey(collection string, storedKey []byte) []byte {
	return storedKey[min(len(storedKey), prefixBytes(collection)):]
}

// Scan returns the first documents of a span, past the fence.
func (s *Shard) Scan(request *pb.ScanRequest, pace *yield.Reader) (*pb.ScanReply, error) {
	return read(s, func(v view) (*pb.ScanReply, error) {
		name, limit := request.Span.GetCollection(), int(min(max(request.MaxBytes, 1), maxReplyBytes))
		var entries record.Pack
		var abridged []byte
		var vanished [][]byte
		next, err := documentSpace.span(request.Span).holdings(v, !request.KeysOnly, func(key []byte, f found) bool {
			if len(entries) >= limit {
				return false
			} else if f.vanished {
				vanished, limit = append(vanished, bytes.Clone(ownKey(name, key))), limit-len(key)
				return true
			}
			var value []byte
			if !request.KeysOnly {
				value = f.document
			}
			pace.Read(len(key) + len(value))
			if len(request.Abridge) > 0 {
				abridged = fields.AppendAbridged(abridged[:0], value, request.Abridge)
				value = abridged
			}
			if request.Digests {
				digest := wire.Digest(value)
				value = digest[:]
			}
			if room := len(key) + len(value) + 2*binary.MaxVarintLen32; cap(entries)-len(entries) < room {
				entries = bulk.Grow(entries, max(len(entries), firstReplyBytes)+room)
			}
			entries = entries.Append(ownKey(name, key)).Append(value)
			return true
		})
		return &pb.ScanReply{Entries: entries, Next: ownKey(name, next), Index: v.progress.Applied, Vanished: vanished}, err
	})
}

// Lookup returns some keys' documents, past the fence. It hashes the stored
// document itself, and does not rely on the stored checksum.
func (s *Shard) Lookup(request *pb.LookupRequest) (*pb.LookupReply, error) {
	return read(s, func(v view) (*pb.LookupReply, error) {
		items, err := decodeItems(request.Items)
		if err != nil {
			return nil, err
		}
		finder := newFinder(v)
		defer finder.close()
		finder.written.Run = len(items) >= lsm.RunKeys && slices.IsSortedFunc(items, wire.CompareItems) && bytes.Equal(items[0].Collection, items[len(items)-1].Collection)
		var documents record.Pack
		var storedKey []byte
		var vanished []uint32
		for i := 0; i < len(items) && len(documents) < maxReplyBytes; i++ {
			storedKey = appendKey(storedKey[:0], documentSpace, items[i].Collection, items[i].Key)
			f, err := finder.find(storedKey)
			if err != nil {
				return nil, err
			} else if f.vanished {
				vanished = append(vanished, uint32(i))
			}
			documents = documents.Append(answer(f.document, items[i].Body, request.KeysOnly))
		}
		return &pb.LookupReply{Documents: documents, Index: v.progress.Applied, Vanished: vanished}, nil
	})
}

func answer(document, expected []byte, keysOnly bool) []byte {
	switch {
	case document == nil:
		return nil
	case keysOnly:
		return []byte{}
	case len(document) == 0:
		return []byte{0} // no BSON either, and not to be taken for a match
	case expected != nil:
		if digest := wire.Digest(document); bytes.Equal(digest[:], expected) {
			return []byte{}
		}
	}
	return document
}

// Status returns the shard's position and fence, and whatever else was asked for.
func (s *Shard) Status(request *pb.StatusRequest) (*pb.StatusReply, error) {
	return read(s, func(v view) (*pb.StatusReply, error) {
		if request.Migration != "" {
			if err := v.control.require(request.Migration); err != nil {
				return nil, err
			}
		}
		reply := &pb.StatusReply{
			Index: v.progress.Applied, Fence: wire.FenceMessage(v.control.Fence),
			RetainedBytes: int64(v.progress.Changes.retainedBytes()),
			Collection:    v.control.describe(request.Describe),
			PlanRevision:  v.control.Revisions[request.Joining],
		}
		if request.Settled {
			reply.OldestIntent = s.pending.oldestIntent()
		}
		for _, name := range request.SizesOf {
			t, err := readTally(v, name)
			if err != nil {
				return nil, err
			}
			reply.Sizes = append(reply.Sizes, &pb.Size{Documents: t.Documents, Bytes: t.Bytes})
		}
		if request.WithDeposits {
			return reply, v.listDeposits(reply)
		}
		if request.WithCursors {
			return reply, v.listCursors(reply)
		}
		if request.Obstacles {
			return reply, v.listObstacles(request, reply)
		}
		return reply, nil
	})
}

// describe finds a collection by its alias, or else by its name. Of several with the alias,
// it takes the migration's, and then one that is served before one that a migration has left closed.
func (c *control) describe(name string) *pb.Collection {
	if name == "" {
		return nil
	}
	rank := func(declared *collection) int {
		if c.covers(declared) {
			return 0
		} else if declared.ClosedBy == nil {
			return 1
		}
		return 2
	}
	var found *collection
	for _, declared := range c.collections {
		if declared.Alias == name && (found == nil || cmp.Or(rank(declared)-rank(found), cmp.Compare(declared.Name, found.Name)) < 0) {
			found = declared
		}
	}
	if found = cmp.Or(found, c.collections[name]); found == nil {
		return nil
	}
	return found.Collection
}

func (v view) listCursors(reply *pb.StatusReply) (err error) {
	_, walkErr := cursorSpace.all().walk(v, true, func(_, value []byte) bool {
		cursor := new(pb.Cursor)
		reply.Cursors, err = append(reply.Cursors, cursor), proto.Unmarshal(value, cursor)
		return err == nil
	})
	return errors.Join(err, walkErr)
}

func (v view) listObstacles(request *pb.StatusRequest, reply *pb.StatusReply) error {
	reply.Obstacle = v.control.obstacle(request.Joining)
	for _, name := range request.SizesOf {
		occupied, err := v.control.inTheWay(v, name)
		if err != nil {
			return err
		}
		if occupied {
			reply.Occupied = append(reply.Occupied, name)
		}
	}
	return nil
}
