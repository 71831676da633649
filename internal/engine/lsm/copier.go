package lsm

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
)

// ErrOwnRecords says that a node cannot do without what was damaged.
var ErrOwnRecords = errors.New("the damage has struck the node's own records, and not only rows")

// Copier fills a new database with what a survey visits.
type Copier struct {
	*DB
	batch *Batch
}

// NewCopier creates a database, for the caller to Finish.
func NewCopier(dir string, options *pebble.Options, space byte) (*Copier, error) {
	db, err := Open(dir, options, space)
	if err != nil {
		return nil, err
	}
	return &Copier{DB: db, batch: db.NewBatch(0)}, nil
}

// Put adds a key.
func (c *Copier) Put(key, value []byte) error {
	const batchBytes = 4 << 20
	if err := c.batch.Set(key, value, nil); err != nil || c.batch.Len() < batchBytes {
		return err
	}
	return c.Commit()
}

// Commit makes the keys so far visible.
func (c *Copier) Commit() error {
	full := c.batch
	full.Bulk, c.batch = true, c.NewBatch(0)
	return errors.Join(full.Commit(), full.Close())
}

// Whole copies a space that the store cannot do without.
func (c *Copier) Whole(from Wreck, space byte) error {
	lost, err := from.Survey(space, c.Put)
	if err == nil && len(lost) > 0 {
		err = fmt.Errorf("%w (key space %q)", ErrOwnRecords, space)
	}
	return err
}

// Finish makes the database durable, and closes it.
func (c *Copier) Finish() error {
	return errors.Join(c.Commit(), c.batch.Close(), c.Flush(), c.Close())
}
