package mongotest

import "cmp"

// Cores is about what a test keeps busy with such a cluster.
func (o Options) Cores() float64 {
	processes := max(o.Shards, 1) * cmp.Or(o.Members, 1)
	if o.Shards > 1 && o.Members > 1 { // Each member then logs and applies each phase of a commit across the shards.
		processes *= 3
	}
	if o.Shards > 0 {
		processes += cmp.Or(o.ConfigMembers, 1) + routers
	}
	return 0.5 + 0.25*float64(processes)
}
