package fence

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/side"
)

// ExpiryWarnings names the TTL indexes that the write block will hold up. No pass helps those.
func (s *Keeper) ExpiryWarnings(ctx context.Context) (warnings []side.Problem, err error) {
	v, err := s.ReadView(ctx)
	if err != nil {
		return nil, err
	}
	if obstacles, err := s.obstacles(ctx, &v.State, true); err != nil || s.waived(obstacles) {
		return nil, store.Ignoring(err, store.CodeUnauthorized) // Another problem names the right.
	}
	databases, err := s.otherDatabases(ctx)
	if err != nil {
		return nil, store.Ignoring(err, store.CodeUnauthorized)
	}
	var held, unread []string
	for _, name := range append(databases, s.DB.Name()) {
		found, err := s.expiring(ctx, name)
		if held = append(held, found...); store.HasCode(err, store.CodeUnauthorized) {
			unread = append(unread, name)
		} else if err != nil {
			return nil, err
		}
	}
	const effect = "while MongoDB's write block is on, no document expires anywhere on the cluster"
	if slices.Sort(held); len(held) > 0 {
		warnings = append(warnings, side.Problem{
			Text: effect + ". That holds up the TTL indexes " + strings.Join(held, ", "),
			Fix:  "have their readers pass over expired documents, and allow for the disk, or delete them as a user who holds a pass", Warning: true,
		})
	}
	if len(unread) > 0 {
		warnings = append(warnings, side.Problem{
			Text: fmt.Sprintf("%s, and Tidemark may not look for TTL indexes in %s", effect, someOf(unread)),
			Fix:  "look yourself, or give its user listCollections and listIndexes there", Warning: true,
		})
	}
	return warnings, nil
}

// expiring lists a database's TTL indexes, and the collections that expire by themselves.
func (s *Keeper) expiring(ctx context.Context, database string) (found []string, err error) {
	db := s.Client.Database(database)
	listing, err := call.Describe(ctx, db, store.Doc())
	if err != nil {
		return nil, err
	}
	listing = slices.DeleteFunc(listing, func(c call.Listed) bool {
		return c.Type == "view" || strings.HasPrefix(c.Name, "system.") || database == s.DB.Name() && s.Tables[c.Name] != nil
	})
	var mu sync.Mutex
	err = store.InParallel(ctx, listing, func(ctx context.Context, c call.Listed) error {
		indexes, err := db.Collection(c.Name).Indexes().ListSpecifications(ctx)
		mu.Lock()
		defer mu.Unlock()
		if options, ok := c.Options.DocumentOK(); ok && !options.Lookup("expireAfterSeconds").IsZero() {
			found = append(found, fmt.Sprintf("of %s.%s itself", database, c.Name))
		}
		for _, index := range indexes {
			if index.ExpireAfterSeconds != nil {
				found = append(found, fmt.Sprintf("%q of %s.%s", index.Name, database, c.Name))
			}
		}
		return err
	})
	return found, err
}
