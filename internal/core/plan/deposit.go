package plan

import (
	"slices"

	"github.com/tidemark/tidemark/internal/core/spec"
)

// Deposit is the copy of the record that both databases keep, so that control nodes whose disks
// were put back can read which tables there are, how each is mapped and who serves it.
type Deposit struct {
	// Plan has a spec.Login in place of each URL.
	Plan  *Plan  `json:"plan"`
	State *State `json:"state"`
}

// DepositOf leaves out the passwords, the work under way and users' keys.
func DepositOf(p *Plan, state *State) Deposit {
	kept := *state
	kept.Jobs, kept.Switch, kept.Rescue, kept.Halt, kept.Findings, kept.WrongVersions = nil, nil, nil, nil, nil, nil
	return Deposit{p.withURLs(spec.Login), &kept}
}

func (p *Plan) withURLs(replace func(string) string) *Plan {
	c := *p
	c.File.Source.URL, c.File.Target.URL, c.Stores = replace(p.File.Source.URL), replace(p.File.Target.URL), slices.Clone(p.Stores)
	for i, store := range c.Stores {
		c.Stores[i].Endpoint.URL = replace(store.Endpoint.URL)
	}
	return &c
}

// Order ranks one migration's deposits. Quiet revisions count for less than others, since a record may lose them and use their numbers again.
func (d Deposit) Order() uint64 {
	order := d.Plan.sidesRevision()<<32 | d.Plan.Revision<<1
	if d.State.Over() {
		order++
	}
	return order
}

// Follows reports whether the deposit is of a migration that its cluster began after another.
func (d Deposit) Follows(migration string) bool {
	return slices.ContainsFunc(d.Plan.Past, func(past Past) bool { return past.Migration == migration })
}

// Redefines reports whether the deposit has a revision that the sides hear of, and that a plan of the same migration lacks.
func (d Deposit) Redefines(p *Plan) bool { return d.Plan.sidesRevision() > p.sidesRevision() }

// PlanAfter returns the deposit's plan as the successor of another, with the URLs given and then the other's. It returns nil if it needs a login that they lack.
func (d Deposit) PlanAfter(own *Plan, given ...string) *Plan {
	urls, complete := map[string]string{}, true
	for _, url := range given {
		urls[spec.Login(url)] = url
	}
	own.withURLs(func(url string) string {
		if urls[spec.Login(url)] == "" {
			urls[spec.Login(url)] = url
		}
		return url
	})
	p := d.Plan.withURLs(func(login string) string {
		url, known := urls[login]
		complete = complete && known
		return url
	})
	if !complete {
		return nil
	}
	if p.Migration == own.Migration && p.Revision <= own.Revision {
		p.Quiet, p.Revision = QuietRevisions{After: p.sidesRevision(), Through: own.Revision + 1}, own.Revision+1
	}
	return p
}
