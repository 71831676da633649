package gateway

import (
	"errors"
	"fmt"

	"github.com/tidemark/tidemark/internal/base/wire"
	"github.com/tidemark/tidemark/internal/core/record"
)

// decodeLookup is decodeOp for a get by a rule.
func decodeLookup(d *wire.Decoder, op *record.Op) error {
	table := op.Table
	rule, err := table.LookupRule(string(d.Bytes()))
	if err != nil {
		return err
	}
	if count := d.Count(); count != len(rule.Columns) {
		names := make([]string, len(rule.Columns))
		for i, column := range rule.Columns {
			names[i] = table.Columns[column].Name
		}
		return fmt.Errorf("the rule %q is on %q, and %d values were given", rule.Name, names, count)
	}
	values := make([]record.Value, len(table.Columns))
	for _, column := range rule.Columns {
		c := &table.Columns[column]
		v, err := fit(c, d.Number(), d.Bytes())
		if err != nil {
			return fmt.Errorf("key: %w", err)
		} else if v.State != record.Present && (!rule.NullsEqual || c.NotNull) {
			return fmt.Errorf("key: a null in column %q names no row under the rule %q", c.Name, rule.Name)
		}
		values[column] = c.Conform(v, true)
	}
	if d.Count() > 0 {
		return errors.New("a get takes no values")
	} else if len(table.NameUnder(rule, values)) > record.MaxKeyBytes {
		return fmt.Errorf("the key is %w of %d bytes", errTooLarge, record.MaxKeyBytes)
	}
	op.By = &record.Lookup{Rule: rule, Values: values}
	return nil
}

// holdLookupToDeclared is holdToDeclared for a get by a rule.
func (t *txn) holdLookupToDeclared(op record.Op) error {
	for _, column := range op.By.Rule.Columns {
		if v := op.By.Values[column]; v.State == record.Present {
			if err := t.checkDeclared(&op.Table.Columns[column], v, false); err != nil {
				return fmt.Errorf("key: %w", err)
			}
		}
	}
	return nil
}
