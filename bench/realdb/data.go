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
	// fieldBytes is the size of a jsonb field's name and value together.
	fieldBytes = 32
	// partRows is how many rows one connection loads at a time.
	partRows = 50_000
	// largeTables is how many tables are usually large, where the others are small.
	largeTables = 20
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
	// uuidKeys are random too.
	uuidKeys
)

// dataset is some like tables, whose values every tool can carry exactly.
type dataset struct {
	tables, largeTables, rowBytes, partitions int
	// rows is how many each table has. Those after the first largeTables have smallRows, unless that is 0.
	rows, smallRows int64
	keys            keyKind
	indexes         []index
	// jsonb cuts the memo into fields of fieldBytes.
	jsonb bool
	// lines gives the first table a child, and embedded puts that into its documents.
	lines, embedded bool
	largeHot        int64
	// mixed sets rows and tables aside for a mixed peak.
	mixed bool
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
	// Memo is a string, or the fields of a jsonb value.
	Memo any `bson:"memo"`
}

func (r row) values() []any {
	return []any{r.ID, r.Account, r.Balance, r.Created, r.Status, r.Ref, r.Memo}
}

func (r row) bumped() row {
	r.Balance++
	return r
}

func tableName(n int) string { return "t" + strconv.Itoa(n) }

func (d dataset) rowsOf(table int) int64 {
	if d.smallRows > 0 && table >= d.largeTables {
		return d.smallRows
	}
	return d.rows
}

func (d dataset) allRows() (all int64) {
	for n := range d.tables {
		all += d.rowsOf(n)
	}
	for parent := int64(0); d.lines && parent < d.rows; parent++ {
		all += d.linesOf(parent)
	}
	return all
}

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
	if d.jsonb {
		fields := map[string]any{}
		for text := r.Memo.(string); len(text) >= fieldBytes; text = text[fieldBytes:] {
			fields[text[:fieldBytes/4]] = text[fieldBytes/4 : fieldBytes]
		}
		r.Memo = fields
	}
	switch run := i / 1000; d.keys {
	case sparseKeys:
		r.ID = run*run*1_000_000 + i%1000*7
	case randomKeys:
		r.ID = r.Ref
	case uuidKeys:
		r.ID = xxh3.HashString128(r.Ref).Bytes()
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
		group.Go(func() error { return d.fill(filling, r, tableName(n), d.rowsOf(n)) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if d.lines {
		if _, err := r.admin.Exec(ctx, "DROP PROCEDURE bump; SET LOCAL ROLE "+r.name+";"+d.linesSchema()); err != nil {
			return err
		}
	}
	_, err = r.admin.Exec(ctx, "VACUUM (FREEZE, ANALYZE)")
	return err
}

func (d dataset) fill(ctx context.Context, r *rig, table string, count int64) error {
	keyType, memoType := "bigint", "text"
	if d.jsonb {
		memoType = "jsonb"
	}
	if d.keys == randomKeys {
		keyType = "text"
	}
	if d.keys == uuidKeys {
		keyType = "uuid"
	}
	create := "CREATE TABLE " + table + " (id " + keyType + ", account bigint, balance bigint, created timestamptz, status text, ref text NOT NULL, memo " + memoType + ")"
	if d.partitions > 0 {
		create += " PARTITION BY HASH (id)"
	}
	creates := []string{create}
	for n := range d.partitions {
		creates = append(creates, fmt.Sprintf("CREATE TABLE %s_%d PARTITION OF %[1]s FOR VALUES WITH (MODULUS %[3]d, REMAINDER %[2]d)", table, n, d.partitions))
	}
	_, err := r.app.Exec(ctx, strings.Join(creates, ";"))
	if err != nil {
		return err
	}
	group, loading := errgroup.WithContext(ctx)
	group.SetLimit(writers)
	part := min(partRows, count/writers+1000)
	for from := int64(0); from < count; from += part {
		group.Go(func() error {
			rows := pgx.CopyFromSlice(int(min(part, count-from)), func(i int) ([]any, error) { return d.row(from + int64(i)).values(), nil })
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
