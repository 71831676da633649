package main

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"
)

const (
	// otherBytes is about what a row holds besides its memo.
	otherBytes = 80
	// partRows is how many rows one connection loads at a time.
	partRows = 50_000
)

var columns = []string{"id", "account", "balance", "created", "status", "ref", "memo"}

type index struct {
	columns []string
	unique  bool
}

// schemas are the sets of secondary indexes.
var schemas = map[string][]index{
	"plain":   nil,
	"indexed": {{columns: []string{"account"}}, {columns: []string{"status", "created"}}, {columns: []string{"ref"}}},
	"unique":  {{columns: []string{"account"}}, {columns: []string{"status", "created"}}, {columns: []string{"ref"}, unique: true}},
}

type keyKind int

const (
	successiveKeys keyKind = iota
	// sparseKeys are integers in runs of 1,000, with gaps that grow.
	sparseKeys
	// randomKeys are text, in no order on disk.
	randomKeys
)

// dataset is some like tables, whose values every tool can carry exactly.
type dataset struct {
	tables, rowBytes int
	// rows is how many each table has.
	rows    int64
	keys    keyKind
	indexes []index
}

func (d dataset) hasUniqueIndex() bool {
	return slices.ContainsFunc(d.indexes, func(i index) bool { return i.unique })
}

// row is one row, or its document.
type row struct {
	ID      any       `bson:"_id"`
	Account int64     `bson:"account"`
	Balance int64     `bson:"balance"`
	Created time.Time `bson:"created"`
	Status  string    `bson:"status"`
	Ref     string    `bson:"ref"`
	Memo    string    `bson:"memo"`
}

func (r row) values() []any {
	return []any{r.ID, r.Account, r.Balance, r.Created, r.Status, r.Ref, r.Memo}
}

func (r row) bumped() row {
	r.Balance++
	return r
}

func tableName(n int) string { return "t" + strconv.Itoa(n) }

func (d dataset) allRows() int64 { return d.rows * int64(d.tables) }

// row returns row i. Its memo does not compress.
func (d dataset) row(i int64) row {
	random := rand.NewPCG(uint64(i), 1)
	size := (d.rowBytes - otherBytes) * 3 / 4
	memo := make([]byte, 0, size+8)
	for len(memo) < size {
		memo = binary.LittleEndian.AppendUint64(memo, random.Uint64())
	}
	r := row{
		ID: i, Account: int64(random.Uint64() >> 40), Balance: int64(random.Uint64() >> 34),
		Created: time.Unix(1_700_000_000+i, 0), Status: "settled", Memo: base64.RawStdEncoding.EncodeToString(memo[:size]),
		Ref: fmt.Sprintf("%x", xxh3.HashString128(strconv.FormatInt(i, 10)).Bytes()),
	}
	switch run := i / 1000; d.keys {
	case sparseKeys:
		r.ID = run*run*1_000_000 + i%1000*7
	case randomKeys:
		r.ID = r.Ref
	}
	return r
}

// create replaces the source's tables.
func (d dataset) create(ctx context.Context, r *rig) error {
	_, err := r.admin.Exec(ctx, `
		DROP SCHEMA public CASCADE; CREATE SCHEMA public; GRANT ALL ON SCHEMA public TO PUBLIC;`+bumpProcedure+";"+transferProcedure)
	if err != nil {
		return err
	}
	r.app.Reset() // its connections remember the old tables' types
	group, filling := errgroup.WithContext(ctx)
	group.SetLimit(writers)
	for n := range d.tables {
		group.Go(func() error { return d.fill(filling, r, tableName(n)) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	_, err = r.admin.Exec(ctx, "VACUUM (FREEZE, ANALYZE)")
	return err
}

func (d dataset) fill(ctx context.Context, r *rig, table string) error {
	keyType := "bigint"
	if d.keys == randomKeys {
		keyType = "text"
	}
	_, err := r.app.Exec(ctx, "CREATE TABLE "+table+" (id "+keyType+", account bigint, balance bigint, created timestamptz, status text, ref text NOT NULL, memo text)")
	if err != nil {
		return err
	}
	group, loading := errgroup.WithContext(ctx)
	group.SetLimit(writers)
	part := min(partRows, d.rows/writers+1000)
	for from := int64(0); from < d.rows; from += part {
		group.Go(func() error {
			rows := pgx.CopyFromSlice(int(min(part, d.rows-from)), func(i int) ([]any, error) { return d.row(from + int64(i)).values(), nil })
			_, err := r.app.CopyFrom(loading, pgx.Identifier{table}, columns, rows)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	sql := []string{"ALTER TABLE " + table + " ADD PRIMARY KEY (id)"}
	for _, index := range d.indexes {
		kind := "INDEX"
		if index.unique {
			kind = "UNIQUE INDEX"
		}
		sql = append(sql, fmt.Sprintf("CREATE %s ON %s (%s)", kind, table, strings.Join(index.columns, ", ")))
	}
	_, err = r.app.Exec(ctx, strings.Join(sql, ";"))
	return err
}
