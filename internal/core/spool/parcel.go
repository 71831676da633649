package spool

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/klauspost/compress/zstd"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// A parcel is a byte that names its format, the JSON of its tables' shapes as a string of a record.Pack, and a run of a side.Packer in zstd.
const format = 1

// These fail only for a bad option.
var (
	compressor, _   = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest))
	decompressor, _ = zstd.NewReader(nil)
)

// shape is what it takes to read a table's rows after the table has been altered.
type shape struct {
	Name     string `json:"name"`
	Identity string `json:"identity,omitempty"`
	// Columns has each column's number, or its place where columns have none, and Types its type.
	Columns []int         `json:"columns"`
	Types   []record.Type `json:"types"`
	// Embedded has the shapes of the tables whose rows follow those columns.
	Embedded []shape `json:"embedded,omitempty"`
}

func shapeOf(t *record.Table) shape {
	s := shape{Name: t.Name, Identity: t.Identity}
	for i := range t.Columns {
		if c := &t.Columns[i]; c.Embeds != nil {
			s.Embedded = append(s.Embedded, shapeOf(c.Embeds.Table))
		} else {
			s.Columns, s.Types = append(s.Columns, cmp.Or(c.Number, i+1)), append(s.Types, c.Type)
		}
	}
	return s
}

func (s shape) equal(other shape) bool {
	return slices.Equal(s.Columns, other.Columns) && slices.Equal(s.Types, other.Types) && slices.EqualFunc(s.Embedded, other.Embedded, shape.equal)
}

func encode(changes []side.Change, bytes int) ([]byte, error) {
	var packer side.Packer
	pack := packer.Append(make(record.Pack, 0, bytes), changes)
	shapes := make([]shape, len(packer.Tables))
	for i, t := range packer.Tables {
		shapes[i] = shapeOf(t)
	}
	text, err := json.Marshal(shapes)
	return compressor.EncodeAll(pack, record.Pack{format}.Append(text)), err
}

// decode gives each change one of these tables, and a row of that table's present columns.
func decode(data []byte, tables []*record.Table) ([]side.Change, error) {
	text, run, err := record.Pack(data[1:]).Next()
	var shapes []shape
	if err != nil || data[0] != format || json.Unmarshal(text, &shapes) != nil {
		return nil, record.ErrMalformed
	}
	if run, err = decompressor.DecodeAll(run, nil); err != nil {
		return nil, err
	}
	var packer side.Packer
	altered := map[*record.Table]func(*side.Change){}
	for _, was := range shapes {
		t := was.among(tables)
		if now := shapeOf(t); !was.equal(now) {
			altered[t] = func(c *side.Change) { was.refit(c, now) }
		}
		packer.Tables = append(packer.Tables, t)
	}
	changes, _, err := packer.Next(run)
	for i := 0; i < len(changes) && len(altered) > 0; i++ {
		if refit := altered[changes[i].Table]; refit != nil {
			refit(&changes[i])
		}
	}
	return changes, err
}

// among returns the table that had this shape, or one of its name with no columns.
func (s shape) among(tables []*record.Table) *record.Table {
	named := &record.Table{Name: s.Name}
	for _, t := range tables {
		if s.Identity != "" && t.Identity == s.Identity {
			return t
		} else if t.Name == s.Name {
			named = t
		}
	}
	return named
}

// refit brings a change that was stored in this shape to another.
func (s shape) refit(c *side.Change, now shape) {
	if len(now.Columns) == 0 {
		c.Kind, c.Row, c.Problem = side.Unfit, nil, "its table has left the migration"
	}
	if c.Row == nil {
		return
	}
	var err error
	if c.Row, err = s.refitRow(c.Row, now, c.Table); err != nil {
		c.Kind, c.Problem = side.Unfit, err.Error()
	}
}

// refitRow returns a row of this shape as one of a table, whose shape is now.
func (s shape) refitRow(stored record.Row, now shape, t *record.Table) (row record.Row, _ error) {
	was := stored.Values(nil, len(s.Columns)+len(s.Embedded))
	for i, number := range now.Columns {
		var value record.Value
		switch at := slices.Index(s.Columns, number); {
		case at >= 0 && s.Types[at] != now.Types[i] && was[at].State == record.Present:
			return nil, fmt.Errorf("its column %s has changed its type since", t.Columns[i].Name)
		case at >= 0:
			value = was[at]
		case stored.Partial():
			value.State = record.Unchanged
		case t.Columns[i].Fill != nil:
			value, _ = t.Columns[i].Fill.Next()
		}
		row = row.Append(value)
	}
	if len(s.Embedded) != len(now.Embedded) {
		return nil, errors.New("other tables have been embedded in it since")
	}
	for i, child := range s.Embedded {
		value := was[len(s.Columns)+i]
		if value.State == record.Present {
			var rows record.Pack
			for element := range value.Rows() {
				element, err := child.refitRow(element, now.Embedded[i], t.Columns[len(now.Columns)+i].Embeds.Table)
				if err != nil {
					return nil, err
				}
				rows = rows.Append(element)
			}
			value = record.ValueOf(rows)
		}
		row = row.Append(value)
	}
	return row, nil
}
