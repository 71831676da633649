package migration

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/tidemark/tidemark/internal/base/human"
	"github.com/tidemark/tidemark/internal/core/plan"
)

// notedKeys bounds the keys that one entry of the history names.
const notedKeys = 4

// DamageFound puts the scrub's findings on record, with a job that finds their keys.
type DamageFound struct {
	Damage   plan.Damage
	Findings []plan.Finding
}

func (e DamageFound) apply(c *Change) error {
	job := plan.Job{Kind: plan.Sweep, Damage: &e.Damage}
	var notes []string
	for _, finding := range e.Findings {
		job.Tables, notes = append(job.Tables, finding.Table), append(notes, finding.String())
		finding.Refusing = finding.Unreadable != nil && finding.Unreadable.Missing && finding.Side == c.Live
		c.AddFinding(finding)
	}
	c.addJob(job)
	c.By, c.Note = "the scrub", strings.Join(notes, "; ")
	return nil
}

// SidesEqual closes the open findings: there was no job and no drift when LastJob was the latest.
type SidesEqual struct{ LastJob uint64 }

func (e SidesEqual) apply(c *Change) error {
	if c.LastJob != e.LastJob || c.Switch != nil {
		return errNoChange
	}
	c.closeFindings()
	return nil
}

func (c *Change) closeFindings() {
	for i := range c.Findings {
		c.Findings[i].Open = c.Findings[i].Refusing
	}
}

// LostRowsAccepted says that a finding's node answers again for the keys that it lost.
type LostRowsAccepted struct{ Finding plan.Finding }

func (e LostRowsAccepted) apply(c *Change) error {
	for i, f := range c.Findings {
		if f.Side == e.Finding.Side && f.Node == e.Finding.Node && f.Time.Equal(e.Finding.Time) && f.Table == e.Finding.Table {
			c.Findings[i].Refusing = false
		}
	}
	c.Note = fmt.Sprintf("accepted that %v", e.Finding)
	return nil
}

// LostRowsAcceptedAfterEnd is the same for some Nodes of the side that the last
// migration left live. All says that no other node still refuses keys.
type LostRowsAcceptedAfterEnd struct {
	Nodes int64
	All   bool
}

func (e LostRowsAcceptedAfterEnd) apply(c *Change) error {
	for i := range c.Findings {
		c.Findings[i].Refusing = c.Findings[i].Refusing && !e.All
	}
	c.Note = fmt.Sprintf("accepted the loss of rows on %s of the %s", human.Plural(e.Nodes, "node"), c.Live)
	return nil
}

// LossAccepted records, outside a migration, that shards which lost data are to be served as they are.
type LossAccepted struct{ Losses []string }

func (e LossAccepted) apply(c *Change) error {
	if c.Stage == plan.Running {
		return errors.New("a migration is running, and its other side may hold the only copy; save what you need, then run `tidemark recopy`")
	}
	c.Note = "accepted a loss: " + strings.Join(e.Losses, "; ")
	return nil
}

// WrongVersionsFound puts a lane's findings in the state and the history.
type WrongVersionsFound struct {
	Found []plan.WrongVersion
	At    time.Time
}

func (e WrongVersionsFound) apply(c *Change) error {
	var notes []string
	for _, wrong := range e.Found {
		if wrong.Time = e.At.UTC(); c.AddWrongVersion(wrong) {
			notes = append(notes, wrong.String())
		}
	}
	if len(notes) == 0 {
		return errNoChange
	} else if len(notes) > notedKeys {
		notes = append(notes[:notedKeys], fmt.Sprintf("and %d more", len(notes)-notedKeys))
	}
	c.By, c.Note = "the proof", strings.Join(notes, "; ")
	return nil
}
