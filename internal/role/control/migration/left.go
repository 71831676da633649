package migration

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
)

// CollectionsSeen lists the target's collections outside the migration that held
// documents while the source was live, after the switch of Epoch.
type CollectionsSeen struct {
	Epoch uint64
	Names []string
}

func (e CollectionsSeen) apply(c *Change) error {
	if c.Live != side.Source || c.Epoch != e.Epoch || c.Switch != nil || len(c.Left) == 0 && !c.Unlisted && slices.Equal(c.Earlier, e.Names) {
		return errNoChange
	}
	c.Earlier, c.Left, c.Unlisted = e.Names, nil, false
	return nil
}

// CollectionsUnjoined lists the collections that block a rollback in an epoch.
type CollectionsUnjoined struct {
	Epoch uint64
	Names []string
}

func (e CollectionsUnjoined) apply(c *Change) error {
	if c.Epoch != e.Epoch || c.Switch != nil {
		return errNoChange
	}
	c.Unjoined = e.Names
	return nil
}

// NamesShared lists the target's collections that have the name of a table which stays on the source.
type NamesShared struct{ Names []string }

func (e NamesShared) apply(c *Change) error {
	if c.Switch != nil || slices.Equal(c.OnBothSides, e.Names) {
		return errNoChange
	}
	if c.OnBothSides = e.Names; len(e.Names) > 0 {
		c.Note = "the route needs a table, since the target has a collection for each of these that stay on the source: " + strings.Join(e.Names, ", ")
	}
	return nil
}

// LeftBehind is the operator's word that some collections or tables stay where they are.
type LeftBehind struct {
	Names []string
	// Plan knows on which side each stays.
	Plan *plan.Plan
}

func (e LeftBehind) apply(c *Change) error {
	if c.Live != side.Target {
		return errors.New("that is no table of the migration, and while the source is live nothing would be left behind")
	}
	if err := (PastFound{Plan: e.Plan}).apply(c); err != nil {
		return err
	}
	c.Left = slices.Compact(slices.Sorted(slices.Values(append(c.Left, e.Names...))))
	c.Note = fmt.Sprintf("left behind what was made after the cutover: %s", strings.Join(e.Names, ", "))
	return nil
}

// LeavesCompleted has a plan that knows the sides of the tables that left under an earlier release.
type LeavesCompleted struct {
	Plan *plan.Plan
	// Yielded has the collections of those that the source serves.
	Yielded []string
}

func (e LeavesCompleted) apply(c *Change) error {
	if err := (PastFound{Plan: e.Plan}).apply(c); err != nil {
		return err
	}
	c.Left = slices.DeleteFunc(slices.Clone(c.Left), func(name string) bool { return slices.Contains(e.Yielded, name) })
	c.Note = "noted which side serves the tables that left under an earlier release"
	return nil
}
