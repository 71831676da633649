package plan

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// ExcludedChoice says, by table, what becomes of the source's excluded columns if the live target has lost a part of its log.
// A document that was deleted and made again in that part looks like one that was updated, and only the second should keep them.
type ExcludedChoice struct {
	Keep  []string `json:"keep,omitempty"`
	Reset []string `json:"reset,omitempty"`
	// AcceptLoss is that of the recopy. It names the tables that may be reset in every row, or kept in new ones.
	AcceptLoss []string `json:"accept_loss,omitempty"`
}

// Check fails if the choice names a table that it does not apply to, or one both ways.
func (c ExcludedChoice) Check(tables []*record.Table) error {
	for _, name := range slices.Concat(c.Keep, c.Reset) {
		if !slices.ContainsFunc(tables, func(t *record.Table) bool { return t.Name == name && t.Excludes() }) {
			return fmt.Errorf("the migration has no table %q with excluded columns", name)
		} else if slices.Contains(c.Keep, name) && slices.Contains(c.Reset, name) {
			return fmt.Errorf("the excluded columns of table %q cannot be both kept and reset", name)
		}
	}
	return nil
}

// Resets returns those of some keys of a table in Reset whose rows may be new. For one in Keep, it fails if any may be.
func (c ExcludedChoice) Resets(ctx context.Context, live side.Side, t *record.Table, keys []record.Key) ([]record.Key, error) {
	fresh, err := keys, side.ErrAgesUnknown
	if editor := live.As.Editor; editor != nil {
		fresh, err = editor.MayBeNew(ctx, t, keys)
	}
	const eitherLoss = "if no key has been used again, give `tidemark recopy` --keep-excluded TABLE with --accept-loss TABLE; " +
		"otherwise save those values, and give it --reset-excluded TABLE with --accept-loss TABLE"
	unknown, keeps := errors.Is(err, side.ErrAgesUnknown), slices.Contains(c.Keep, t.Name)
	switch {
	case keeps && err == nil && len(fresh) > 0:
		return nil, &side.MigrationError{
			Cause: fmt.Sprintf("table %q has rows that were inserted or deleted since the cutover, so a new one could keep a deleted row's excluded values", t.Name),
			WayOn: "give `tidemark recopy` --reset-excluded TABLE, which resets only those rows; or, if no key has been used again, --keep-excluded TABLE with --accept-loss TABLE",
		}
	case !unknown:
		return fresh, err
	case keeps:
		return nil, &side.MigrationError{
			Cause: fmt.Sprintf("a new row of table %q could keep a deleted row's excluded values, because %v", t.Name, err),
			WayOn: eitherLoss,
		}
	case slices.Contains(c.AcceptLoss, t.Name):
		return keys, nil
	}
	return nil, &side.MigrationError{
		Cause: fmt.Sprintf("a reset would take the excluded values from every row of table %q, because %v", t.Name, err),
		WayOn: eitherLoss,
	}
}

// Require fails unless there is a choice for each table that has excluded columns.
func (c ExcludedChoice) Require(tables []*record.Table) error {
	var open []string
	for _, t := range tables {
		if t.Excludes() && !slices.Contains(c.Keep, t.Name) && !slices.Contains(c.Reset, t.Name) {
			open = append(open, t.Name)
		}
	}
	if len(open) == 0 {
		return nil
	}
	return &side.MigrationError{
		Cause: fmt.Sprintf("the target has lost a part of its log, so a document of %q that was deleted and made again would get the old row's excluded columns", open),
		WayOn: "give `tidemark recopy`, for each table with such columns, --keep-excluded TABLE to leave them as they are, or --reset-excluded TABLE to give them their defaults in the rows that are new since the cutover",
	}
}
