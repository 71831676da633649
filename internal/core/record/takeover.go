package record

import (
	"bytes"
	"fmt"
	"slices"
)

// Takeover is something that the source does for a table, and that falls to the application while the target is live.
type Takeover struct {
	Kind TakeoverKind
	// Name is as accept_lost has it.
	Name string
}

// TakeoverKind is a noun, which accept_lost may have after "every".
type TakeoverKind string

// The kinds.
const (
	ForeignKeyTakeover      TakeoverKind = "foreign key"
	CheckTakeover           TakeoverKind = "check"
	TriggerTakeover         TakeoverKind = "trigger"
	GeneratedTakeover       TakeoverKind = "generated column"
	LiteralTakeover         TakeoverKind = "unchecked literal"
	SequenceTakeover        TakeoverKind = "hidden sequence"
	UnownedSequenceTakeover TakeoverKind = "unowned sequence"
	EncodingTakeover        TakeoverKind = "encoding"
	// NewDefaultTakeover is a default that comes while the target is live, and that an update such as $inc would miss.
	// The running application's inserts lack the field, and no validator can tell that update from an insert that has it.
	NewDefaultTakeover TakeoverKind = "new default"
)

// Takeover returns the one for a column, a constraint or a trigger of the table.
func (t *Table) Takeover(kind TakeoverKind, part string) Takeover {
	return Takeover{Kind: kind, Name: t.Name + "." + part}
}

// AcceptedBy reports whether an entry of accept_lost names it, or its kind.
func (t Takeover) AcceptedBy(entries ...string) bool {
	return slices.Contains(entries, t.Name) || slices.Contains(entries, "every "+string(t.Kind))
}

// OfColumn reports whether it is named after a column, and so ends if the target never gets that.
func (t Takeover) OfColumn() bool {
	return t.Kind == GeneratedTakeover || t.Kind == LiteralTakeover || t.Kind == SequenceTakeover
}

// WithheldAdvice says when one of the table's Withheld columns may be written.
func (t *Table) WithheldAdvice(c *Column) string {
	return fmt.Sprintf("only after `tidemark waive %s`, since $inc or $push would miss its default in a document that was inserted without it",
		t.Takeover(NewDefaultTakeover, c.Name).Name)
}

// CheckWithheld refuses the value that an op has for a column, if that is Withheld from it.
func (op Op) CheckWithheld(c *Column, v Value) error {
	if c.Withheld && v.State == Present && (op.Kind == Add || !c.IsFill(v)) {
		return fmt.Errorf("write column %q %s", c.Name, op.Table.WithheldAdvice(c))
	}
	return nil
}

// IsFill reports whether a value is the one that the column's old rows got.
func (c *Column) IsFill(v Value) bool { return bytes.Equal(NewRow(v), c.Fill) }
