package plan

import "github.com/tidemark/tidemark/internal/core/side"

// AuditKeys has a side.Auditor's index find each of a range of its stored rows.
// It is the part of a sweep that does not reach the rows as the copy did.
const AuditKeys TaskKind = "audit"

// DamagedIndex is what an audit finds. It halts its table.
const DamagedIndex FaultKind = "damaged index"

// Scanner returns what reads the task's range.
func (t Task) Scanner(sides *Sides) side.Scanner {
	if auditor := sides.Side(t.Side).As.Auditor; auditor != nil && t.Kind == AuditKeys {
		return auditor.Audits()[0]
	}
	return sides.Side(t.Side)
}
