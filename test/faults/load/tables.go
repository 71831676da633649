package load

import "slices"

// Tables lists every table that the load has made.
func (l *Load) Tables() []string {
	if l.payers != nil {
		return slices.Clone(l.stored)
	}
	return append(slices.Clone(l.stored), churnTable.Name)
}
