package mapping

// Piecemeal names the columns that an ordinary update can change in part, so that AppendUpdate cannot give their value.
func (c *Codec) Piecemeal() (names []string) {
	for i := range c.columns {
		if col := &c.columns[i]; !col.Excluded && !col.inKey && (col.holdsArrays() || col.micros != nil) {
			names = append(names, col.Name)
		}
	}
	return names
}
