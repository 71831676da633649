package load

import (
	"context"
	"errors"
	"fmt"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/core/side"
)

// errCopyDropped says that an abort has left no copy, as it does of a small table.
var errCopyDropped = errors.New("the copy has been dropped")

// SetAborting says whether an abort may have renamed MongoDB's collections. The samples and Leftovers then follow them.
func (l *Load) SetAborting(aborting bool) {
	if v, ok := l.viewers[side.Target].(*mongoViewer); ok {
		v.aborting.Store(aborting)
	}
}

// withCopy reads the collection that has a table's rows, and fails if that was renamed meanwhile, since a name that nothing has reads as empty.
func (v *mongoViewer) withCopy(ctx context.Context, table string, read func(db *mongo.Database, collection string) error) error {
	return v.through(func(db *mongo.Database) error {
		before, err := v.locate(ctx, db, table)
		if err != nil {
			return err
		}
		if err := read(db, before); err != nil {
			return err
		}
		after, err := v.locate(ctx, db, table)
		if err == nil && after != before {
			err = errors.New("the collection was renamed while it was read")
		}
		return err
	})
}

func (v *mongoViewer) locate(ctx context.Context, db *mongo.Database, table string) (string, error) {
	if !v.aborting.Load() {
		return table, nil
	}
	either := bson.Regex{Pattern: fmt.Sprintf(`^(%[1]s|_tidemark_aborted\.%[1]s\.[0-9a-f]+)$`, table)}
	names, err := db.ListCollectionNames(ctx, bson.M{"type": "collection", "name": either})
	switch {
	case err != nil:
		return "", err
	case len(names) == 0:
		return "", errCopyDropped
	case len(names) > 1:
		return "", fmt.Errorf("want one collection with the copy of %s, and there are %q", table, names)
	}
	return names[0], nil
}
