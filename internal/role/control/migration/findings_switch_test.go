package migration_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/migration"
)

func TestDamageThatWasRepairedJustBeforeACutoverIsNotTheLiveSides(t *testing.T) {
	s := ready(t)
	s.then(migration.DamageFound{Damage: plan.Damage{Side: side.Target}, Findings: []plan.Finding{{Side: side.Target, Table: "a", Open: true}}})
	s.then(migration.JobDone{ID: s.LastJob})
	s.cutOver()
	s.want(len(s.LiveDamage()), 0)
}

func TestDamageThatARollbackAcceptsIsTheLiveSides(t *testing.T) {
	s := ready(t)
	s.cutOver()
	s.then(migration.DamageFound{Damage: plan.Damage{Side: side.Source}, Findings: []plan.Finding{{Side: side.Source, Table: "a", Open: true}}})
	s.then(migration.JobDone{ID: s.LastJob})
	s.then(s.begin(""), migration.SwitchFenced{Attempt: second, Judged: true, Waivers: "--accept-drift"})
	s.want(len(s.LiveDamage()), 1)
}
