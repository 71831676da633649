// Package direct runs an application's transactions on PostgreSQL or MongoDB, whichever is live, through their own drivers.
// It asks the gateways only for routes and numbers.
package direct

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/models"
)

const usualTimeout, tryTime = 30 * time.Second, 10 * time.Second

var (
	// ErrOutcomeUnknown says that a commit was sent, and may or may not have been applied. With Once, the same call can safely be made again.
	ErrOutcomeUnknown = errors.New("the transaction may or may not have committed")
	// ErrValueTaken stands for a duplicate key under a rule that claims keep.
	ErrValueTaken = errors.New("another row has the value")

	errUnavailable = errors.New("unavailable")
)

// Config is what a DB needs. The caller closes all of it.
type Config struct {
	Gateways *client.Client
	Postgres *pgxpool.Pool
	MongoDB  *mongo.Database
	// Models is what `tidemark models --as json-schema` prints.
	Models []byte
	// Timeout is how long a call goes on trying. Zero is 30 s.
	Timeout time.Duration
	// Rehearsal says that MongoDB is the scratch database of `tidemark rehearse`. Gateways and Postgres are then not used.
	Rehearsal bool
}

// DB may be used from many goroutines.
type DB struct {
	config   Config
	tables   map[string]models.Table
	gateways router
}

// New makes no call.
func New(config Config) (*DB, error) {
	var schema struct {
		Models models.Models `json:"x-tidemark"`
	}
	switch err := json.Unmarshal(config.Models, &schema); {
	case err != nil || schema.Models.Format != models.Format:
		return nil, errors.New("the models are not what this release's `tidemark models --as json-schema` prints")
	case schema.Models.GatewayFence:
		return nil, errors.New("with `fence: gateway`, transactions must go through the gateway")
	case config.MongoDB == nil || !config.Rehearsal && (config.Gateways == nil || config.Postgres == nil):
		return nil, errors.New("the gateways and both databases are needed")
	}
	config.Timeout = cmp.Or(config.Timeout, usualTimeout)
	db := &DB{config: config, tables: schema.Models.Tables, gateways: &gateways{client: config.Gateways}}
	if config.Rehearsal {
		db.gateways = &rehearsal{mark: config.MongoDB.Collection("_tidemark.rehearsal")}
	}
	return db, nil
}

// Row has values by the names of their columns.
type Row map[string]any

// Once is a row, with its whole key, that a transaction inserts first. If that key is there, the transaction has been made before, and its work is not run.
type Once struct {
	Table string
	Row   Row
}

// Options describe a transaction.
type Options struct {
	// Tables are all that it uses.
	Tables []string
	Once   *Once
	// Repeatable says that the work only reads, or does no harm if it commits twice.
	Repeatable bool
}

// Result is that of a transaction which has committed.
type Result struct {
	// Side is "source" or "target".
	Side string
	// Repeated says that an earlier try or call had committed.
	Repeated bool
}

// Tx is one try at a transaction. It has SQL while PostgreSQL is live, and otherwise MongoDB, whose calls take the work's context.
type Tx struct {
	SQL     pgx.Tx
	MongoDB *mongo.Database
	// Filled is what was filled in for the row of Once.
	Filled Row

	writer writer
	tables map[string]models.Table
}

// writer is a side's way to write rows.
type writer interface {
	insert(ctx context.Context, name string, t models.Table, row Row) (Row, error)
	// insertOnce returns nil if the row's key is there. The commit then waits until no failover can undo that row.
	insertOnce(ctx context.Context, name string, t models.Table, row Row) (Row, error)
	update(ctx context.Context, t models.Table, key, values Row) (bool, error)
}

// verdict is what may follow a try that has failed.
type verdict int

const (
	stop verdict = iota
	again
	unknown
)

// Insert writes a row with its defaults, numbers and claims. It returns the numbers, as int64, and the UUIDs that it has filled in.
func (tx *Tx) Insert(ctx context.Context, table string, row Row) (Row, error) {
	t, err := tableFor(tx.tables, table, row)
	if err != nil {
		return nil, err
	}
	return tx.writer.insert(ctx, table, t, row)
}

// Update sets some columns outside the key, with their claims, and reports whether the row is there.
func (tx *Tx) Update(ctx context.Context, table string, key, values Row) (bool, error) {
	t, err := tableFor(tx.tables, table, values)
	if err = cmp.Or(err, requireKey(t, key)); err != nil {
		return false, err
	}
	if len(values) == 0 || slices.ContainsFunc(given(t, values), func(c models.Column) bool { return c.Key }) {
		return false, errors.New("an update sets columns outside the key")
	}
	return tx.writer.update(ctx, t, key, values)
}

func tableFor(tables map[string]models.Table, name string, row Row) (models.Table, error) {
	t, ok := tables[name]
	if !ok {
		return t, fmt.Errorf("the table %s is not among the transaction's, or the models lack it", name)
	}
	for column := range row {
		if !slices.ContainsFunc(t.Columns, func(c models.Column) bool { return c.Name == column }) {
			return t, fmt.Errorf("the models have no column %s in %s", column, name)
		}
	}
	return t, nil
}

func given(t models.Table, row Row) []models.Column {
	return slices.DeleteFunc(slices.Clone(t.Columns), func(c models.Column) bool { _, ok := row[c.Name]; return !ok })
}

func keyOf(t models.Table) []models.Column {
	return slices.DeleteFunc(slices.Clone(t.Columns), func(c models.Column) bool { return !c.Key })
}

func requireKey(t models.Table, row Row) error {
	for _, c := range keyOf(t) {
		if plain(row[c.Name]) == nil {
			return fmt.Errorf("the key of %s needs %s", t.SQL, c.Name)
		}
	}
	return nil
}

func (db *DB) tablesOf(o Options) (tables map[string]models.Table, err error) {
	tables = map[string]models.Table{}
	if o.Once != nil {
		t, err := tableFor(db.tables, o.Once.Table, o.Once.Row)
		if tables[o.Once.Table], err = t, cmp.Or(err, requireKey(t, o.Once.Row)); err != nil {
			return nil, err
		}
	}
	for _, name := range o.Tables {
		if tables[name], err = tableFor(db.tables, name, nil); err != nil {
			return nil, err
		}
	}
	if len(tables) == 0 {
		return nil, errors.New("a transaction must name its tables")
	}
	return tables, nil
}

// Transaction runs work in a transaction, and again after a switch, a conflict or a failover. So work must have no other effect.
func (db *DB) Transaction(ctx context.Context, o Options, work func(context.Context, *Tx) error) (result Result, _ error) {
	tables, err := db.tablesOf(o)
	if err != nil {
		return result, err
	}
	inDoubt := false
	body := func(ctx context.Context, tx *Tx) (err error) {
		if tx.tables, tx.Filled = tables, (Row{}); o.Once != nil {
			tx.Filled, err = tx.writer.insertOnce(ctx, o.Once.Table, tables[o.Once.Table], o.Once.Row)
		}
		if result.Repeated = tx.Filled == nil; err != nil || result.Repeated {
			return err
		}
		inDoubt = false // No earlier try has committed, or can now.
		return work(ctx, tx)
	}
	err = db.insist(ctx, func(ctx context.Context) (v verdict, err error) {
		if result.Side, v, err = db.try(ctx, tables, body); err != nil {
			db.gateways.doubt(tables)
		}
		if inDoubt = inDoubt || v == unknown && !o.Repeatable; inDoubt && o.Once == nil {
			return stop, err
		}
		return v, err
	})
	if err != nil && inDoubt {
		return Result{}, fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
	} else if err != nil {
		return Result{}, err
	}
	return result, nil
}

func (db *DB) try(ctx context.Context, tables map[string]models.Table, body func(context.Context, *Tx) error) (side string, v verdict, err error) {
	switch side, err = db.gateways.side(ctx, tables); {
	case err != nil:
		v = judgeOwn(err)
	case side == "source":
		v, err = db.onSource(ctx, body)
	default:
		v, err = db.onTarget(ctx, tables, body)
	}
	return side, v, err
}

// Number returns the next of a sequence that numbers a table's rows.
func (db *DB) Number(ctx context.Context, table, sequence string) (number int64, err error) {
	err = db.insist(ctx, func(ctx context.Context) (_ verdict, err error) {
		number, err = db.gateways.number(ctx, table, sequence)
		return judgeOwn(err), err
	})
	return number, err
}

func judgeOwn(err error) verdict {
	if errors.Is(err, errUnavailable) {
		return again
	}
	return stop
}

// insist returns the last try's error.
func (db *DB) insist(ctx context.Context, try func(context.Context) (verdict, error)) error {
	for deadline, pause := time.Now().Add(db.config.Timeout), 5*time.Millisecond; ; pause = min(2*pause, 100*time.Millisecond) {
		brief, cancel := context.WithTimeout(ctx, tryTime)
		v, err := try(brief)
		cancel()
		if err == nil || v == stop || time.Now().After(deadline) || retry.Sleep(ctx, rand.N(pause)) != nil || ctx.Err() != nil {
			return err
		}
	}
}
