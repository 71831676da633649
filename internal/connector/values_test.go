package connector

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
	"go.mongodb.org/mongo-driver/v2/bson"
	driver "go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/connector/mongo"
	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// judgedTypes has the types whose values the validator judges, by their mapping. Of an array it judges the elements.
var judgedTypes = map[string]string{
	"": `boolean|smallint|int|bigint|real|float8|numeric|numeric(12,2)|numeric(38,18)|numeric(40,15)|numeric(50,40)|numeric(65,30)|numeric(5,-2)|numeric(40,-2)|numeric(2,5)|` +
		`text|varchar(3)|char(3)|name|"char"|mood|bytea|uuid|date|timestamp|timestamptz|timestamptz(0)|timestamptz(4)|time|time(2)|timetz|inet|macaddr|bit(3)|varbit(3)|` +
		`int[]|real[]|numeric(12,2)[]|numeric(65,30)[]|date[]|timestamptz[]|varchar(3)[]|` +
		`bigint PRIMARY KEY|numeric(12,2) PRIMARY KEY|numeric(65,30) PRIMARY KEY|numeric PRIMARY KEY|float8 PRIMARY KEY|text PRIMARY KEY|char(3) PRIMARY KEY|bytea PRIMARY KEY|date PRIMARY KEY|timestamptz PRIMARY KEY`,
	mapping.AsString: "bigint|numeric|numeric(12,2)|numeric(5,-2)|numeric(2,5)|uuid|date|timestamp|timestamptz|timestamptz(0)|" +
		"bigint PRIMARY KEY|numeric PRIMARY KEY|numeric(12,2) PRIMARY KEY|uuid PRIMARY KEY|timestamptz PRIMARY KEY",
	mapping.AsMicros: "timestamptz|timestamp(2)|timestamptz PRIMARY KEY",
}

func TestValidatorTakesJustTheValuesThatPostgresStores(t *testing.T) {
	t.Parallel()
	pg, cluster := pgtest.New(t), mongotest.New(t, mongotest.Options{CacheGiB: 0.25})
	schema, rules, names := "CREATE TYPE mood AS ENUM ('sad', 'ok');", mapping.Rules{}, map[string]string{}
	for as, types := range judgedTypes {
		for typ := range strings.SplitSeq(types, "|") {
			name, columns := fmt.Sprint("t", len(rules)), "v "+typ
			if !strings.HasSuffix(typ, "KEY") {
				columns += ", id int PRIMARY KEY"
			}
			schema += fmt.Sprintf("CREATE TABLE %s (%s);", name, columns)
			rules[name], names[name] = mapping.TableRule{Columns: map[string]mapping.ColumnRule{"v": {As: as}}}, typ+" "+as
		}
	}
	pg.MustExec(t, pgtest.App, schema)
	pool, err := pgxpool.New(t.Context(), pg.URL(pgtest.App)+"&timezone=UTC&synchronous_commit=off")
	must(t, err)
	defer pool.Close()
	relations, _, err := catalog.Load(t.Context(), pool, nil)
	must(t, err)
	var tables []*record.Table
	for _, r := range relations {
		tables = append(tables, r.Table)
	}
	tables, problems := mapping.Apply(tables, rules)
	if len(problems) > 0 {
		t.Fatal(problems)
	}
	database := cluster.SharedDatabase(t)
	target, err := mongo.Open(t.Context(), side.Config{URL: database.MigratorURL, AppUsers: []string{mongotest.AppUser}, Migration: "values", Tables: tables})
	must(t, err)
	defer target.Close()
	must(t, target.Prepare(t.Context()))
	must(t, target.ReadyToSeal(t.Context()))
	conn, err := pool.Acquire(t.Context())
	must(t, err)
	defer conn.Release()

	values := edgeValues(rand.New(rand.NewPCG(1, 0)))
	for i, table := range tables {
		t.Run(names[table.Name], func(t *testing.T) {
			j := judges{t, cluster.Admin.Database(database.Name).Collection(table.Collection), table, mapping.NewCodec(table), relations[i], conn.Conn().PgConn()}
			j.compare(documentsWith(table, values))
		})
	}
}

// documentsWith puts each value in the field of the table's first column, and in its companion.
func documentsWith(table *record.Table, values []any) (documents []bson.D) {
	add := func(fields ...bson.E) {
		documents = append(documents, append(bson.D{{Key: "_id", Value: len(documents)}}, fields...))
	}
	for _, value := range values {
		_, list := value.(bson.A)
		switch column := table.Columns[0]; {
		case table.Key[0] == 0:
			documents = append(documents, bson.D{{Key: "_id", Value: value}})
			continue
		case column.Type == record.Array && !list:
			add(bson.E{Key: "v", Value: bson.A{nil, value}})
			add(bson.E{Key: "v", Value: bson.M{"lower_bounds": bson.A{0, 1}, "values": bson.A{bson.A{value}}}})
		case column.Type == record.LocalTimestamp && column.As == "":
			add(bson.E{Key: "v", Value: bson.DateTime(0)}, bson.E{Key: "v__us", Value: value})
		}
		add(bson.E{Key: "v", Value: value})
	}
	return documents
}

// judges are the three that must agree on a table's documents.
type judges struct {
	*testing.T
	collection *driver.Collection
	mapped     *record.Table
	codec      *mapping.Codec
	relation   *catalog.Relation
	postgres   *pgconn.PgConn
}

func (j judges) compare(documents []bson.D) {
	var inserts, updates []driver.WriteModel
	for _, document := range documents {
		inserts = append(inserts, driver.NewInsertOneModel().SetDocument(document))
		if len(document) > 1 {
			updates = append(updates, driver.NewReplaceOneModel().SetFilter(document[:1]).SetReplacement(document[:1]).SetUpsert(true),
				driver.NewUpdateOneModel().SetFilter(document[:1]).SetUpdate(bson.M{"$set": document[1:]}))
		}
	}
	twice := bson.D{{Key: "_id", Value: -1}, {Key: "v"}, {Key: "v"}}
	notInserted, notUpdated := j.refused(append(inserts, driver.NewInsertOneModel().SetDocument(twice))), j.refused(updates)
	if !notInserted[len(documents)] {
		j.Error("the validator takes a field twice")
	}
	for i, document := range documents {
		raw, err := bson.Marshal(document)
		must(j.T, err)
		switch err := j.carryBack(raw); {
		case len(updates) > 0 && notInserted[i] != notUpdated[2*i+1]:
			j.Errorf("an insert and an update of %v get different answers", bson.Raw(raw))
		case err != nil && !notInserted[i]:
			j.Errorf("the validator takes %v: %v", bson.Raw(raw), err)
		case err == nil && notInserted[i] && !j.mayRefuse(document[len(document)-1].Value):
			j.Errorf("the validator refuses %v", bson.Raw(raw))
		}
	}
}

// mayRefuse reports whether a value is in a form that the validator refuses because it cannot judge it, or because only earlier releases wrote it.
func (j judges) mayRefuse(value any) bool {
	table := j.mapped
	if column := table.Columns[0]; column.DropsZeros {
		switch value := value.(type) {
		case bson.M:
			return j.mayRefuse(value["values"])
		case bson.A:
			return slices.ContainsFunc(value, j.mayRefuse)
		case string: // a number that a Decimal128 holds, or one too long for that at its scale, with an exponent
			text, err := record.AppendDecimal(nil, []byte(value), column.Scale)
			return err == nil && mapping.Decimal(text, column.Scale != nil, false).IsNumber() || column.Scale != nil && strings.ContainsAny(value, "eE")
		}
	}
	return false
}

// refused marks the writes that fail, unless as duplicates.
func (j judges) refused(writes []driver.WriteModel) map[int]bool {
	refused := map[int]bool{}
	for first := 0; first < len(writes); first += 100 { // each refusal quotes the rule
		_, err := j.collection.BulkWrite(j.Context(), writes[first:min(first+100, len(writes))], options.BulkWrite().SetOrdered(false))
		failures, ok := errors.AsType[driver.BulkWriteException](err)
		if !ok {
			must(j.T, err)
		}
		for _, failure := range failures.WriteErrors {
			const invalidID, invalid, duplicate = 53, 121, 11000
			if refused[first+failure.Index] = failure.Code != duplicate; !slices.Contains([]int{invalidID, invalid, duplicate}, failure.Code) {
				j.Errorf("%v gave %v", writes[first+failure.Index], failure)
			}
		}
	}
	return refused
}

// carryBack fails unless a document is a row whose first value PostgreSQL stores as it is.
func (j judges) carryBack(document []byte) error {
	row, err := j.codec.AppendRow(nil, document)
	if err != nil {
		return err
	}
	v, _ := row.Next()
	if v.State == record.Null {
		return nil
	}
	codec, table := j.relation.Columns[0].Codec, j.relation.Table
	text, err := codec.AppendText([]byte{}, v)
	if err != nil {
		return err
	}
	insert := fmt.Sprintf("INSERT INTO %s VALUES ($1%s) ON CONFLICT (%s) DO UPDATE SET v = excluded.v RETURNING v", table.Name, strings.Repeat(", 1", table.Key[0]), table.KeyNames()[0])
	result := j.postgres.ExecParams(j.Context(), insert, [][]byte{text}, nil, nil, nil).Read()
	if result.Err != nil {
		return result.Err
	}
	stored, err := codec.AppendParsed(nil, result.Rows[0][0])
	if err == nil && !slices.Equal(stored, record.NewRow(v)) {
		err = fmt.Errorf("PostgreSQL stores it as %.80q", result.Rows[0][0])
	}
	return err
}
