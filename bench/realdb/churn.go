package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"strings"

	"github.com/jackc/pgx/v5"
	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
)

const (
	// A slide has slideKeys successive keys, and a window a whole number of slides for each writer.
	slideKeys  = 10
	windowStep = slideKeys * writers
	// These are how many slides a transaction has.
	churnSlides, outboxSlides = 16, 5
	// outboxRows is the most that are waiting in the outbox. At the peak each stays for a second.
	outboxRows = 2000
)

var errNoRows = errors.New("a delete or a key change found no row")

// windowOf is how many of a table's last rows are there to be deleted. As many before them are the clients'.
func (d dataset) windowOf(table int) int64 {
	if !d.mixed {
		return 0
	}
	return max(d.rowsOf(table)/10/windowStep, 1) * windowStep
}

// slide takes the lowest keys of a table's window and gives it as many at the top, so that no key is used twice and no table grows.
// The first rows are moved by changing their keys, and the others are deleted and inserted.
type slide struct {
	table                string
	first, window, moved int64
}

// slider counts a writer's slides in each table.
type slider map[int]int64

// slidingStore makes slides in one transaction.
type slidingStore interface {
	slide(ctx context.Context, x *mix, slides []slide) error
}

// startSlides adds the deletes, the key changes and the outbox to a load. They spare the first table, whose later keys are taken.
func (x *mix) startSlides(ctx context.Context, l *load, s slidingStore) {
	x.run(l, "churn", churnShare, writers, churnSlides*slideKeys*3/2, func(w int64) error {
		return x.slideOn(ctx, s, w, &x.churn[w], churnSlides, func() (table int, window, moved int64) {
			for table == 0 {
				table = x.data.drawTable()
			}
			return table, x.data.windowOf(table), slideKeys / 2
		})
	})
	x.run(l, "outbox", outboxShare, writers, outboxSlides*slideKeys*2, func(w int64) error {
		return x.slideOn(ctx, s, w, &x.outbox[w], outboxSlides, func() (int, int64, int64) {
			return x.data.outbox(), min(x.data.rowsOf(x.data.outbox())/windowStep*windowStep, outboxRows), 0
		})
	})
}

// slideOn makes a writer's next slides. After a failure it makes them again, and finds no rows if they had been made.
func (x *mix) slideOn(ctx context.Context, s slidingStore, writer int64, made *slider, n int, draw func() (table int, window, moved int64)) error {
	next, slides := slider{}, make([]slide, n)
	maps.Copy(next, *made)
	for i := range slides {
		table, window, moved := draw()
		slides[i] = slide{tableName(table), x.data.rowsOf(table) - window + next[table]*windowStep + writer*slideKeys, window, moved}
		next[table]++
	}
	err := s.slide(ctx, x, slides)
	if err == nil || errors.Is(err, errNoRows) {
		*made = next
	}
	return err
}

func (spreadRows) slide(ctx context.Context, x *mix, slides []slide) error {
	var batch pgx.Batch
	var found int
	for _, s := range slides {
		batch.Queue(fmt.Sprintf(`
			WITH moved AS (UPDATE %[1]s SET id = id + %[2]d WHERE id >= %[3]d AND id < %[4]d RETURNING id),
				gone AS (DELETE FROM %[1]s WHERE id >= %[4]d AND id < %[5]d RETURNING *),
				come AS (INSERT INTO %[1]s SELECT id + %[2]d, %[6]s FROM gone RETURNING id)
			SELECT count(*) FROM (TABLE moved UNION ALL TABLE come) AS made`,
			s.table, s.window, s.first, s.first+s.moved, s.first+slideKeys, strings.Join(columns[1:], ", ")),
		).QueryRow(func(row pgx.Row) error {
			var n int
			err := row.Scan(&n)
			found += n
			return err
		})
	}
	if err := x.pool.SendBatch(ctx, &batch).Close(); err != nil || found == len(slides)*slideKeys {
		return err
	}
	return errNoRows
}

// slide changes a key by a delete and an insert, as MongoDB has no other way.
func (s spreadDocuments) slide(ctx context.Context, _ *mix, slides []slide) error {
	db := s.app.Database()
	var writes []mongo.ClientBulkWrite
	for _, one := range slides {
		for key := one.first; key < one.first+slideKeys; key++ {
			gone := mongo.NewClientDeleteOneModel().SetFilter(bson.D{{Key: "_id", Value: key}})
			come := mongo.NewClientReplaceOneModel().SetFilter(bson.D{{Key: "_id", Value: key + one.window}}).SetReplacement(s.data.row(key + one.window)).SetUpsert(true)
			writes = append(writes,
				mongo.ClientBulkWrite{Database: db.Name(), Collection: one.table, Model: gone},
				mongo.ClientBulkWrite{Database: db.Name(), Collection: one.table, Model: come})
		}
	}
	var done *mongo.ClientBulkWriteResult
	err := inTransaction(ctx, db.Client(), func(ctx context.Context) (err error) {
		done, err = db.Client().BulkWrite(ctx, writes, options.ClientBulkWrite().SetOrdered(false))
		return err
	})
	if err != nil || done.DeletedCount == int64(len(slides)*slideKeys) {
		return err
	}
	return errNoRows
}
