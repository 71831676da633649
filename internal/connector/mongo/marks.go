package mongo

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/hex"
	"slices"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/mapping"
	"github.com/tidemark/tidemark/internal/record"
)

const (
	markField = mapping.ReservedPrefix
	// keysPerList keeps a list of marked keys well within a document.
	keysPerList = 1000
	// listsPerTransaction bounds the removals of one transaction.
	listsPerTransaction = 64
)

// holding is what a key holds, if anything: a row, a marker or a stub.
type holding struct {
	marked bool
	// stub is the partial row of a stub.
	stub record.Row
}

func holdingOf(document bson.Raw) holding {
	// Tidemark writes the mark straight after the _id, so no row is searched for it.
	second, err := document.IndexErr(1)
	if err != nil || second.Key() != markField {
		return holding{}
	}
	_, stub, _ := second.Value().BinaryOK()
	return holding{marked: true, stub: bytes.Clone(stub)}
}

func (h holding) marker() bool { return h.marked && h.stub == nil }

var idAndMark = doc("_id", 1, markField, 1)

// holdings returns what the keys hold, for those that hold anything.
func (c *collection) holdings(ctx context.Context, keys []record.Key) (map[string]holding, error) {
	held := map[string]holding{}
	return held, c.findKeys(ctx, keys, idAndMark, func(key record.Key, document bson.Raw) { held[string(key)] = holdingOf(document) })
}

// markList names the keys that a batch marked, so that nothing has to search a
// large collection for them.
type markList struct {
	ID   string `bson:"_id"`
	Keys []byte `bson:"keys"` // a record.Pack
}

func (s *Side) markListPrefix(t *record.Table) string {
	return s.id("marks", hex.EncodeToString([]byte(t.Name))+"/")
}

func (s *Side) listMarks(ctx context.Context, marked map[*collection][]record.Key) error {
	var lists []markList
	for c, all := range marked {
		for keys := range slices.Chunk(all, keysPerList) {
			var pack record.Pack
			for _, key := range keys {
				pack = pack.Append(key)
			}
			lists = append(lists, markList{ID: s.markListPrefix(c.table) + rand.Text(), Keys: pack})
		}
	}
	if len(lists) == 0 {
		return nil
	}
	_, err := s.control.InsertMany(ctx, lists)
	return err
}

// removeMarks removes a table's markers and stubs, for as long as admit allows.
func (s *Side) removeMarks(ctx context.Context, c *collection, admit func(*view) error) error {
	for {
		found, err := s.control.Find(ctx, doc("_id", under(s.markListPrefix(c.table))), options.Find().SetLimit(listsPerTransaction))
		lists, err := all[markList](ctx, found, err)
		if err != nil || len(lists) == 0 {
			return err
		}
		ids, keys, err := unpackLists(lists)
		if err != nil {
			return err
		}
		if _, err := s.withTicket(ctx, ticketed{
			scope: scope{tables: []*record.Table{c.table}}, admit: admit,
			work: func(ctx context.Context) error { return s.unmark(ctx, c, keys, ids) },
		}); err != nil {
			return err
		}
	}
}

// unpackLists returns the ids and the keys of as many lists as suit one transaction.
func unpackLists(lists []markList) (ids []string, keys []record.Key, err error) {
	for _, list := range lists {
		for pack := record.Pack(list.Keys); len(pack) > 0; {
			var key []byte
			if key, pack, err = pack.Next(); err != nil {
				return nil, nil, err
			}
			keys = append(keys, key)
		}
		if ids = append(ids, list.ID); len(keys) >= keysPerList {
			break
		}
	}
	return ids, keys, nil
}

func (s *Side) unmark(ctx context.Context, c *collection, keys []record.Key, listIDs []string) error {
	held, err := c.holdings(ctx, keys)
	if err != nil {
		return err
	}
	var writes bulk
	for key, h := range held {
		if h.marked {
			writes.delete(c, record.Key(key))
		}
	}
	if err := s.send(ctx, &writes); err != nil {
		return err
	}
	_, err = s.control.DeleteMany(ctx, doc("_id", doc("$in", listIDs)))
	return err
}
