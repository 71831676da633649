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
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/models"
)

// A try's beginning, its work and its commit have stepTime each. Once a try has taken about that long, the work has the call's whole timeout.
const usualTimeout, stepTime = 30 * time.Second, 10 * time.Second

var (
	// ErrOutcomeUnknown says that a commit was sent, and may or may not have been applied. With Once, the same call can safely be made again.
	ErrOutcomeUnknown = errors.New("the transaction may or may not have committed")
	// ErrValueTaken says that another row has a key or a unique value. The transaction cannot go on.
	ErrValueTaken = errors.New("another row has the value")

	errUnavailable = errors.New("unavailable")
	errNoRoute     = fmt.Errorf("%w: no gateway can say which side is live", errUnavailable)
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
		return nil, errors.New("the models are not what this release's `tidemark models --as json-schema` prints, so make them again")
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

	// turn keeps one write's statements from coming between another's.
	turn   sync.Mutex
	writer writer
	tables map[string]models.Table
}

// writer is a side's way to write rows.
type writer interface {
	insert(ctx context.Context, name string, t models.Table, row cells) (Row, error)
	// insertOnce returns nil if the row's key is there. The commit then waits until no failover can undo that row.
	insertOnce(ctx context.Context, name string, t models.Table, row cells) (Row, error)
	update(ctx context.Context, t models.Table, key, values cells) (bool, error)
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
	t, settled, err := rowFor(tx.tables, table, row)
	if err != nil {
		return nil, err
	}
	tx.turn.Lock()
	defer tx.turn.Unlock()
	return tx.writer.insert(ctx, table, t, settled)
}

// Update sets some columns outside the key, with their claims, and reports whether the row is there.
func (tx *Tx) Update(ctx context.Context, table string, key, values Row) (bool, error) {
	t, set, err := rowFor(tx.tables, table, values)
	if err != nil {
		return false, err
	}
	sought := Row{}
	for _, c := range t.Columns {
		if c.Key {
			sought[c.Name] = key[c.Name]
		}
	}
	where, err := settle(t, sought, false)
	if err = cmp.Or(err, checkUpdate(t, set)); err != nil {
		return false, err
	}
	tx.turn.Lock()
	defer tx.turn.Unlock()
	return tx.writer.update(ctx, t, where, set)
}

func checkUpdate(t models.Table, set cells) error {
	if len(set.stored()) == 0 || len(set.key()) > 0 {
		return errors.New("an update sets columns outside the key, and not only generated ones")
	}
	isSet := func(name string) bool { _, ok := set.find(name); return ok }
	for _, c := range t.Columns {
		if slices.ContainsFunc(c.Inputs, isSet) && !isSet(c.Name) {
			return fmt.Errorf("only PostgreSQL can compute %s.%s, so give its new value too", t.SQL, c.Name)
		}
	}
	return nil
}

func rowFor(tables map[string]models.Table, name string, row Row) (models.Table, cells, error) {
	t, ok := tables[name]
	if !ok {
		return t, nil, fmt.Errorf("the table %s is not among the transaction's, or the models lack it", name)
	}
	settled, err := settle(t, row, true)
	return t, settled, err
}

// tablesOf also returns the row of Once.
func (db *DB) tablesOf(o Options) (tables map[string]models.Table, once cells, err error) {
	tables = map[string]models.Table{}
	if o.Once != nil {
		if tables[o.Once.Table], once, err = rowFor(db.tables, o.Once.Table, o.Once.Row); err != nil {
			return nil, nil, err
		}
		for _, c := range tables[o.Once.Table].Columns {
			if _, ok := once.find(c.Name); c.Key && !ok {
				return nil, nil, fmt.Errorf("the key of %s needs %s", o.Once.Table, c.Name)
			}
		}
	}
	for _, name := range o.Tables {
		if tables[name], _, err = rowFor(db.tables, name, nil); err != nil {
			return nil, nil, err
		}
	}
	if len(tables) == 0 {
		return nil, nil, errors.New("a transaction must name its tables")
	}
	return tables, once, nil
}

// Transaction runs work in a transaction, and again after a switch, a conflict or a failover. So work must have no other effect.
func (db *DB) Transaction(ctx context.Context, o Options, work func(context.Context, *Tx) error) (result Result, _ error) {
	tables, once, err := db.tablesOf(o)
	if err != nil {
		return result, err
	}
	inDoubt, afresh, workTime := false, false, stepTime
	body := func(ctx context.Context, tx *Tx) (err error) {
		ctx, cancel := context.WithTimeout(ctx, workTime)
		defer cancel()
		if tx.tables, tx.Filled = tables, (Row{}); o.Once != nil {
			tx.Filled, err = tx.writer.insertOnce(ctx, o.Once.Table, tables[o.Once.Table], once)
		}
		if result.Repeated = tx.Filled == nil; err != nil || result.Repeated {
			return err
		}
		inDoubt = false // No earlier try has committed, or can now.
		return work(ctx, tx)
	}
	err = db.insist(ctx, func() (v verdict, err error) {
		began := time.Now()
		result.Side, v, err = db.try(ctx, tables, afresh, body)
		if afresh = true; time.Since(began) > stepTime*9/10 {
			workTime = max(stepTime, db.config.Timeout)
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

func (db *DB) try(ctx context.Context, tables map[string]models.Table, afresh bool, body func(context.Context, *Tx) error) (side string, v verdict, err error) {
	w, err := db.gateways.side(ctx, tables, afresh)
	switch {
	case err != nil:
		return "", judgeOwn(err), err
	case w.side == "source":
		v, err = db.onSource(ctx, func(ctx context.Context, tx *Tx) error {
			if w.expired {
				if err := requireFence(ctx, tx.SQL, tables); err != nil {
					return err
				}
			}
			return body(ctx, tx)
		})
	default:
		v, err = db.onTarget(ctx, tables, body)
	}
	if err != nil && v == stop { // A side that has been left fails in many ways.
		if now, failure := db.gateways.side(ctx, tables, true); failure == nil && now.side != w.side {
			v = again
		}
	}
	return w.side, v, err
}

// Number returns the next of a sequence that numbers a table's rows.
func (db *DB) Number(ctx context.Context, table, sequence string) (number int64, err error) {
	err = db.insist(ctx, func() (_ verdict, err error) {
		ctx, cancel := context.WithTimeout(ctx, stepTime)
		defer cancel()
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
func (db *DB) insist(ctx context.Context, try func() (verdict, error)) error {
	for deadline, pause := time.Now().Add(db.config.Timeout), 5*time.Millisecond; ; pause = min(2*pause, 100*time.Millisecond) {
		v, err := try()
		if err == nil || v == stop || time.Now().After(deadline) || retry.Sleep(ctx, rand.N(pause)) != nil || ctx.Err() != nil {
			return err
		}
	}
}
