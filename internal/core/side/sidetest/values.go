package sidetest

import (
	"bytes"
	"math"
	"strings"

	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

var valuePromises = []promise{
	{"ExtremeValuesSurviveTheApplication", valuesSurviveApplication},
	{"ExtremeValuesSurviveReplayAndCopy", valuesSurviveReplay},
	{"ExtremeValuesSurviveInShapedDocuments", func(e *env) {
		e.rule = mapping.TableRule{OmitNulls: true, KeyFields: true, Columns: map[string]mapping.ColumnRule{"a_int64": {As: mapping.AsDecimal}}}
		valuesSurviveApplication(e)
	}},
}

const (
	year1Micros    = -62_135_596_800_000_000 - record.EpochUnixMicro
	year9999Micros = 253_402_300_799_999_999 - record.EpochUnixMicro
)

// extremes has the awkward values of each type that the gateway takes.
var extremes = []struct {
	typ    record.Type
	values []record.Value
}{
	{record.Int64, valuesOf(record.IntValue, 0, -1, math.MinInt64, math.MaxInt64, 1<<53+1)},
	{record.Float64, valuesOf(record.FloatValue, 0, math.Copysign(0, -1), 0.1, 1, math.NaN(), math.Inf(1), math.Inf(-1),
		math.MaxFloat64, math.SmallestNonzeroFloat64)},
	{record.Bool, valuesOf(record.BoolValue, false, true)},
	{record.Decimal, valuesOf(record.TextValue, "0", "0.000", "-1.10", "10000", "NaN", "Infinity", "-Infinity",
		"1234567890123456789012345678901234567.89", "0."+strings.Repeat("0", 70)+"1", "1"+strings.Repeat("0", 70))},
	{record.Text, valuesOf(record.TextValue, "", " ", "$balance", "null", "é😀\u2028", "'\"; --\\N\t\r\n", strings.Repeat("long ", 20_000))},
	{record.Bytes, valuesOf(record.ValueOf, []byte{}, []byte{0}, []byte{0xFF, 0, 1}, bytes.Repeat([]byte{0x80, 0}, 20_000))},
	{record.UUID, valuesOf(record.ValueOf, make([]byte, 16), bytes.Repeat([]byte{0xFF}, 16), []byte("0123456789abcdef"))},
	{record.Timestamp, valuesOf(record.IntValue, 0, 1, -1, 1000, -record.EpochUnixMicro-1, year1Micros, year9999Micros, math.MinInt64, math.MaxInt64)},
	{record.JSON, valuesOf(record.TextValue, "null", "{}", "1.10", `"$x"`, `{"b": 1,  "a":2, "a":9007199254740995}`, `{"$set":{"a.b":[1e400]}}`)},
}

func valuesOf[T any](value func(T) record.Value, all ...T) []record.Value {
	var values []record.Value
	for _, v := range all {
		values = append(values, value(v))
	}
	return values
}

func everyType() *record.Table {
	t := &record.Table{Name: "every_type", Key: []int{0}, Columns: []record.Column{{Name: "id", Type: record.Int64}}}
	for _, column := range extremes {
		t.Columns = append(t.Columns, record.Column{Name: "a_" + string(column.typ), Type: column.typ})
	}
	return t
}

// extremeRows has every extreme value, and null, in each column. Shift picks
// which row has which.
func extremeRows(shift int) []record.Row {
	rows := make([]record.Row, 11)
	for i := range rows {
		rows[i] = record.NewRow(record.IntValue(int64(i)))
		for _, column := range extremes {
			var v record.Value
			if n := (i + shift) % len(rows); n < len(column.values) {
				v = column.values[n]
			}
			rows[i] = rows[i].Append(v)
		}
	}
	return rows
}

func valuesSurviveApplication(e *env) {
	e.live(everyType())
	start := e.heads()
	e.fill(e.table, extremeRows(0))
	e.wantRows(extremeRows(0)...)
	e.wantSame("the log of puts", content{}.replay(e.table, e.changesSince(start)), contentOf(e.table, extremeRows(0)...))
	rows := extremeRows(1)
	for _, row := range rows {
		update := rowOp(record.Update, e.table, row)
		_, rest := row.Next()
		update.Row = append(record.NewRow(unchanged), rest...)
		e.wantRow("Update", e.execute(update)[0], row)
		e.wantRow("Get", e.execute(record.Op{Table: e.table, Key: update.Key})[0], row)
	}
	e.wantSame("the log of updates", content{}.replay(e.table, e.changesSince(start)), contentOf(e.table, rows...))
}

func valuesSurviveReplay(e *env) {
	e.standby(everyType())
	if e.role == side.Target {
		e.moveGates(1, side.GateWiped, side.GateOpen)
		e.load(1, 0, extremeRows(2)...)
		e.wantRows(extremeRows(2)...)
	}
	for shift := range 2 {
		var changes []side.Change
		for _, row := range extremeRows(shift) {
			changes = append(changes, putChange(e.table, row))
		}
		e.apply(changes...)
		e.wantRows(extremeRows(shift)...)
	}
}
