package record

// Names returns those of some tables.
func Names(tables []*Table) (names []string) {
	for _, t := range tables {
		names = append(names, t.Name)
	}
	return names
}
