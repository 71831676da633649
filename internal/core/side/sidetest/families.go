package sidetest

import (
	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

var familyPromises = []promise{
	{"a family is replayed and read as one row", familiesAreRows},
	{"a load completes the stub of a family", loadCompletesFamilies},
}

// withFamilies prepares a migration of accounts, in which two tables are embedded.
func (e *env) withFamilies() {
	if !e.db.Embeds {
		e.Skip("the side takes no embedded tables")
	}
	shapes, rules := []*record.Table{accounts("accounts")}, mapping.Rules{}
	for _, name := range []string{"cards", "limits"} {
		rules[name] = mapping.TableRule{Embed: &mapping.EmbedRule{In: "accounts"}}
		shapes = append(shapes, &record.Table{
			Name: name, Key: []int{0, 1}, Columns: []record.Column{{Name: "account", Type: record.Int64}, {Name: "n", Type: record.Int64}},
			References: []record.Reference{{Name: name + "_owner", Parent: "accounts", Columns: []int{0}, ParentColumns: []string{"id"}}},
		})
	}
	for i, shape := range shapes {
		shapes[i] = e.create(shape)
	}
	roots, problems := mapping.Apply(shapes, rules)
	e.require(len(problems) == 0, "the tables cannot be mapped: %+v", problems)
	*e = *e.open(newMigration(), roots...)
	e.ok(e.side.Prepare(e.ctx))
}

// children returns the value of embedded rows with these numbers.
func children(numbers ...int64) record.Value {
	var rows record.Pack
	for _, n := range numbers {
		rows = rows.Append(record.NewRow(record.Value{}, record.IntValue(n)))
	}
	return record.ValueOf(rows)
}

func family(id int64, cards, limits record.Value) record.Row {
	return account(id, 0, "x").Append(cards).Append(limits)
}

// cardsOnly is what a lane writes for a mark.
func cardsOnly(id int64, cards record.Value) record.Row {
	return record.NewRow(record.IntValue(id), unchanged, unchanged, cards, unchanged)
}

func familiesAreRows(e *env) {
	if e.withFamilies(); e.role == side.Source {
		e.becomeStandby()
	} else {
		e.moveGates(1, side.GateWiped, side.GateOpen, side.GateClosed, side.GateClean)
	}
	e.startCursors()
	many := make([]int64, 1000)
	for i := range many {
		many[i] = int64(i + 2)
	}
	for id := range int64(3) {
		e.apply(putChange(e.table, family(id, children(1, 2), children(3))))
	}
	for id, cards := range []record.Value{children(many...), children(), children(5), children(5)} {
		e.apply(putChange(e.table, cardsOnly(int64(id), cards)))
	}
	e.apply(e.deleteChange(2))
	e.wantRows(family(0, children(many...), children(3)), family(1, children(), children(3)))
}

func loadCompletesFamilies(e *env) {
	if e.role == side.Source {
		e.Skip("a source takes no copy")
	}
	e.withFamilies()
	e.startCursors()
	e.moveGates(1, side.GateWiped, side.GateOpen)
	batch := e.batch(putChange(e.table, cardsOnly(1, children(7))))
	batch.To.Seen = batch.To.Position.Commit + 9
	e.ok(e.side.Apply(e.ctx, batch))
	e.wantCursor(batch.Lane, batch.To)
	e.load(1, 0, family(1, children(1), children(2)))
	e.wantRows(family(1, children(7), children(2)))
}
