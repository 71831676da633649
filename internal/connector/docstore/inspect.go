package docstore

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/base/transport"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
	"github.com/tidemark/tidemark/internal/engine/docstore/fields"
	"github.com/tidemark/tidemark/internal/engine/docstore/wire"
	"github.com/tidemark/tidemark/internal/engine/raftlog"
)

const dumpStepBytes = 4 << 20

// openTable finds a table by its own name or its collection's.
func openTable(ctx context.Context, network *transport.Network, url, name string) (*Side, *table, error) {
	s, err := Open(ctx, network, side.Config{URL: url})
	if err != nil {
		return nil, nil, err
	}
	for shard := range s.groups {
		reply, err := ask(ctx, s, shard, pb.ShardClient.Status, &pb.StatusRequest{Describe: name})
		if err != nil {
			return nil, nil, err
		}
		if reply.Collection != nil {
			t, err := declaredTable(reply.Collection)
			return s, t, err
		}
	}
	return nil, nil, fmt.Errorf("the document store has no table or collection %q", name)
}

// Dump writes a table's stored documents as lines of relaxed extended JSON,
// shard by shard, past the fence.
func Dump(ctx context.Context, network *transport.Network, url, table string, w io.Writer) error {
	s, t, err := openTable(ctx, network, url, table)
	if err != nil {
		return err
	}
	out := bufio.NewWriter(w)
	printAll := func(_ int, reply *pb.ScanReply) error {
		return eachPair(reply.Entries, func(key, document []byte) error {
			line, err := bson.MarshalExtJSON(bson.Raw(document), false, false)
			if err != nil {
				return fmt.Errorf("the document with key %s is not BSON: %w", t.AppendKeyJSON(nil, key), err)
			}
			_, err = out.Write(append(line, '\n'))
			return err
		})
	}
	for rest := (extent{to: bound{shard: len(s.groups)}}); rest.shards() > 0 && err == nil; {
		rest, err = s.scan(ctx, t.collection, rest, dumpStepBytes, false, printAll)
	}
	return errors.Join(err, out.Flush())
}

// Tampering is a change to one document, past the fence.
type Tampering struct {
	// Table is a table's name or its collection's.
	Table string
	// Key is a JSON array of the key's values, or its one value.
	Key string
	// Set is a JSON object. A column, or its field's path, with a value of the
	// column's type is mapped as usual. Anything else is a dotted path and a
	// value in extended JSON. A missing document is created.
	Set    string
	Delete bool
	// Silent changes every replica's stored bytes, with no log entry and no new checksum.
	Silent bool
	// Traceless has a silent delete take the key's twin too.
	Traceless bool
}

// Tamper makes drift, for drills. The nodes must allow it.
func Tamper(ctx context.Context, network *transport.Network, url string, tampering Tampering) error {
	if tampering.Delete == (tampering.Set != "") {
		return errors.New("tampering either sets fields or deletes")
	}
	s, t, err := openTable(ctx, network, url, tampering.Table)
	if err != nil {
		return err
	}
	keyJSON := strings.TrimSpace(tampering.Key)
	if !strings.HasPrefix(keyJSON, "[") {
		keyJSON = "[" + keyJSON + "]"
	}
	op := wire.Item{Kind: wire.Delete}
	if op.Key, err = t.ParseKeyJSON([]byte(keyJSON)); err != nil {
		return fmt.Errorf("reading the key: %w", err)
	}
	if !tampering.Delete {
		op.Kind = wire.Upsert
		if op.Body, err = t.parsePatch(op.Key, tampering.Set); err != nil {
			return fmt.Errorf("reading the fields to set: %w", err)
		}
	}
	return s.tamper(ctx, t, op, tampering)
}

func (s *Side) tamper(ctx context.Context, t *table, op wire.Item, how Tampering) error {
	op.Collection = t.nameBytes
	shard, tamper := s.shardOf(t.Table, op.Key), &pb.Tamper{Items: wire.Items{}.Append(op), Traceless: how.Traceless}
	if how.Silent {
		return inParallel(len(s.replicas[shard]), maxFanOut, func(index int) error {
			_, err := callReplica(ctx, s, replica{shard, index}, pb.ShardClient.Corrupt, tamper)
			return err
		})
	}
	result, err := s.write(ctx, shard, raftlog.Once, &pb.Command{Kind: &pb.Command_Tamper{Tamper: tamper}})
	if err != nil {
		return err
	}
	_, err = wire.NextRefusal(result.Outcomes)
	return err
}

func (t *table) parsePatch(key record.Key, object string) ([]byte, error) {
	var values map[string]json.RawMessage
	if err := json.Unmarshal([]byte(object), &values); err != nil {
		return nil, err
	}
	patch, err := t.codec.AppendIDDocument(nil, key)
	for _, name := range slices.Sorted(maps.Keys(values)) {
		var one []byte
		if err == nil {
			one, err = t.parseField(name, values[name])
		}
		if err == nil {
			patch, err = fields.Merge(patch, one)
		}
	}
	return patch, err
}

func (t *table) parseField(name string, value json.RawMessage) ([]byte, error) {
	for i := range t.Columns {
		if column := &t.Columns[i]; name == column.Name || name == t.codec.Path(i) {
			name = t.codec.Path(i)
			if v, err := column.ParseJSON(value); err == nil {
				values := slices.Repeat([]record.Value{{State: record.Unchanged}}, len(t.Columns))
				values[i] = v
				return t.codec.AppendSet(nil, record.NewRow(values...))
			}
		}
	}
	text, err := json.Marshal(map[string]json.RawMessage{name: value})
	var document bson.Raw
	if err == nil {
		err = bson.UnmarshalExtJSON(text, false, &document)
	}
	return document, err
}
