package replay

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"slices"

	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/connector/mongo/documents"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/record"
)

const (
	// keysPerList keeps a list of marked keys well within a document.
	keysPerList = 1000
	// listsPerTransaction bounds the removals of one transaction.
	listsPerTransaction = 64
)

// markList names the keys that a batch marked, so that nothing has to search a
// large collection for them.
type markList struct {
	ID   string `bson:"_id"`
	Keys []byte `bson:"keys"` // a record.Pack
}

func (s *Receiver) markListPrefix(t *record.Table) string {
	return s.ID("marks", hex.EncodeToString([]byte(t.Name))+"/")
}

func (s *Receiver) listMarks(ctx context.Context, marked map[*store.Collection][]record.Key) error {
	var lists []markList
	for c, all := range marked {
		for keys := range slices.Chunk(all, keysPerList) {
			var pack record.Pack
			for _, key := range keys {
				pack = pack.Append(key)
			}
			lists = append(lists, markList{ID: s.markListPrefix(c.Table) + rand.Text(), Keys: pack})
		}
	}
	if len(lists) == 0 {
		return nil
	}
	_, err := s.Control.InsertMany(ctx, lists)
	return err
}

// RemoveMarks removes a table's markers and stubs, for as long as admit allows.
func (s *Receiver) RemoveMarks(ctx context.Context, c *store.Collection, admit func(*store.View) error) error {
	for {
		found, err := s.Control.Find(ctx, store.Doc("_id", store.Under(s.markListPrefix(c.Table))), options.Find().SetLimit(listsPerTransaction))
		lists, err := store.All[markList](ctx, found, err)
		if err != nil || len(lists) == 0 {
			return err
		}
		ids, keys, err := unpackLists(lists)
		if err != nil {
			return err
		}
		if _, err := s.WithTicket(ctx, store.Ticketed{
			Scope: store.Scope{Tables: []*record.Table{c.Table}}, Admit: admit,
			Work: func(ctx context.Context) error { return s.unmark(ctx, c, keys, ids) },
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

func (s *Receiver) unmark(ctx context.Context, c *store.Collection, keys []record.Key, listIDs []string) error {
	held, err := c.Holdings(ctx, keys)
	if err != nil {
		return err
	}
	var writes documents.Bulk
	for key, h := range held {
		if h.Marked {
			writes.Delete(c.Collection, record.Key(key))
		}
	}
	if err := writes.Send(ctx, s.Sharded()); err != nil {
		return err
	}
	_, err = s.Control.DeleteMany(ctx, store.Doc("_id", store.Doc("$in", listIDs)))
	return err
}
