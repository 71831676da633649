package main

import (
	"context"
	"encoding/binary"
	"fmt"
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
	}
	packed := make([]byte, 0, 48)
	for _, n := range [...]uint64{
		id, uint64(r.Account), uint64(r.Balance), uint64(r.Created.UnixMicro()), xxh3.HashString(r.Status), xxh3.HashString(r.Memo),
	} {
		packed = binary.LittleEndian.AppendUint64(packed, n)
	}
	d.rows, d.sum = d.rows+1, d.sum+xxh3.Hash(packed)
}

// check fails unless the two sides hold the same values.
func (t *trial) check(ctx context.Context) error {
	digests := make([]struct{ source, target digest }, t.data.tables)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(writers)
	for n := range digests {
		group.Go(func() error { return t.digestRows(ctx, tableName(n), &digests[n].source) })
		group.Go(func() error { return t.digestDocuments(ctx, tableName(n), &digests[n].target) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for n, d := range digests {
		if d.source != d.target {
			return fmt.Errorf("%s differs: the source has %d rows that sum to %x, and the target %d that sum to %x",
				tableName(n), d.source.rows, d.source.sum, d.target.rows, d.target.sum)
		}
	}
	return nil
}

func (t *trial) digestRows(ctx context.Context, table string, d *digest) error {
	var r row
	rows, err := t.admin.Query(ctx, "SELECT "+strings.Join(columns, ", ")+" FROM "+table, pgx.QueryExecModeDescribeExec)
	if err != nil {
		return err
	}
	_, err = pgx.ForEachRow(rows, []any{&r.ID, &r.Account, &r.Balance, &r.Created, &r.Status, &r.Memo}, func() error {
		d.add(&r)
		return nil
	})
	return err
}

func (t *trial) digestDocuments(ctx context.Context, table string, d *digest) error {
	cursor, err := t.documents.Collection(table).Find(ctx, bson.D{})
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
	} else {
		r.ID, _ = document.Lookup("_id").Int64OK()
	}
	r.Account, _ = document.Lookup("account").Int64OK()
	r.Balance, _ = document.Lookup("balance").Int64OK()
	created, _ := document.Lookup("created").DateTimeOK()
	r.Created = time.UnixMilli(created)
	r.Status, _ = document.Lookup("status").StringValueOK()
	r.Memo, _ = document.Lookup("memo").StringValueOK()
	return &r
}
