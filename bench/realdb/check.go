package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/zeebo/xxh3"
	"go.mongodb.org/mongo-driver/v2/bson"
	"golang.org/x/sync/errgroup"
)

// digest sums up rows in any order.
type digest struct{ rows, sum uint64 }

func (d *digest) add(r *row) {
	var id uint64
	switch key := r.ID.(type) {
	case int64:
		id = uint64(key)
	case string:
		id = xxh3.HashString(key)
	case [16]byte:
		id = xxh3.Hash(key[:])
	}
	packed := make([]byte, 0, 56)
	for _, n := range [...]uint64{
		id, uint64(r.Account), uint64(r.Balance), uint64(r.Created.UnixMicro()), xxh3.HashString(r.Status), xxh3.HashString(r.Ref), hashOf(r.Memo),
	} {
		packed = binary.LittleEndian.AppendUint64(packed, n)
	}
	d.rows, d.sum = d.rows+1, d.sum+xxh3.Hash(packed)
}

// hashOf hashes a memo, whatever the order of its fields.
func hashOf(memo any) (sum uint64) {
	fields, _ := memo.(map[string]any)
	for name, value := range fields {
		sum += xxh3.HashStringSeed(name, hashOf(value))
	}
	text, _ := memo.(string)
	return sum + xxh3.HashString(text)
}

// part is some of a table's keys, as each side names them.
type part struct {
	table, condition string
	filter           bson.M
	source, target   digest
}

// parts cover every key of each table.
func (t *trial) parts() (parts []part) {
	const checkRows = 250_000
	for n := range t.data.tables {
		runs := [][2]int64{{0, t.data.rowsOf(n)}}
		if n == 0 {
			runs = append(runs, [2]int64{t.firstNewKey(), t.inserted.Load()})
		}
		var cuts []int64
		for _, run := range runs {
			for rows := int64(checkRows); t.data.keys == successiveKeys && rows < run[1]; rows += checkRows {
				cuts = append(cuts, run[0]+rows)
			}
		}
		rest, from := part{table: tableName(n), condition: "true", filter: bson.M{}}, int64(0)
		for _, to := range cuts {
			parts = append(parts, part{
				table: rest.table, condition: fmt.Sprintf("id >= %d AND id < %d", from, to), filter: bson.M{"_id": bson.M{"$gte": from, "$lt": to}},
			})
			rest.condition, rest.filter, from = fmt.Sprintf("id < 0 OR id >= %d", to), bson.M{"_id": bson.M{"$not": bson.M{"$gte": 0, "$lt": to}}}, to
		}
		parts = append(parts, rest)
	}
	slices.Reverse(parts) // MongoDB may read a whole collection to find its rest
	return parts
}

// check fails unless the two sides hold the same values.
func (t *trial) check(ctx context.Context) error {
	parts := t.parts()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(writers)
	if t.data.lines {
		group.Go(func() error { return t.checkLines(ctx) })
	}
	for i := range parts {
		p := &parts[i]
		group.Go(func() error { return t.digestRows(ctx, p.table, p.condition, &p.source) })
		group.Go(func() error { return t.digestDocuments(ctx, p.table, p.filter, &p.target) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for _, p := range parts {
		if p.source != p.target {
			return fmt.Errorf("%s differs where %s: the source has %d rows that sum to %x, and the target %d that sum to %x",
				p.table, p.condition, p.source.rows, p.source.sum, p.target.rows, p.target.sum)
		}
	}
	return nil
}

func (t *trial) digestRows(ctx context.Context, table, condition string, d *digest) error {
	var r row
	rows, err := t.admin.Query(ctx, "SELECT "+strings.Join(columns, ", ")+" FROM "+table+" WHERE "+condition, pgx.QueryExecModeDescribeExec)
	if err != nil {
		return err
	}
	_, err = pgx.ForEachRow(rows, []any{&r.ID, &r.Account, &r.Balance, &r.Created, &r.Status, &r.Ref, &r.Memo}, func() error {
		d.add(&r)
		r.Memo = nil // or the next row's fields would be added to it
		return nil
	})
	return err
}

func (t *trial) digestDocuments(ctx context.Context, table string, filter bson.M, d *digest) error {
	cursor, err := t.documents.Collection(table).Find(ctx, filter)
	if err != nil {
		return err
	}
	defer cursor.Close(ctx)
	for cursor.Next(ctx) {
		d.add(rowOf(cursor.Current))
	}
	return cursor.Err()
}

// rowOf reads a field that is absent, or of another type, as zero.
func rowOf(document bson.Raw) *row {
	var r row
	if key, ok := document.Lookup("_id").StringValueOK(); ok {
		r.ID = key
	} else if _, key, _ := document.Lookup("_id").BinaryOK(); len(key) == 16 {
		r.ID = [16]byte(key)
	} else {
		r.ID, _ = document.Lookup("_id").Int64OK()
	}
	r.Account, _ = document.Lookup("account").Int64OK()
	r.Balance, _ = document.Lookup("balance").Int64OK()
	created, _ := document.Lookup("created").DateTimeOK()
	r.Created = time.UnixMilli(created)
	r.Status, _ = document.Lookup("status").StringValueOK()
	r.Ref, _ = document.Lookup("ref").StringValueOK()
	r.Memo, _ = document.Lookup("memo").StringValueOK()
	if nested, ok := document.Lookup("memo").DocumentOK(); ok {
		var fields map[string]any
		_ = bson.Unmarshal(nested, &fields) // the server sends only valid BSON
		r.Memo = fields
	}
	return &r
}
