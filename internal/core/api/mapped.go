package api

import "github.com/tidemark/tidemark/internal/core/record"

// GetMapped returns the tables as the documents have them, once the changes that the source has made so far have been followed.
var GetMapped = Call[Nothing, Mapped]{"mapped"}

// Mapped is what the latest migration and the waves before it have on its target. It is empty if there has been none.
type Mapped struct {
	Migration string `json:"migration"`
	// Name is the migration file's, and Target the spec.Place of its target.
	Name   string `json:"name"`
	Target string `json:"target"`
	// Running has the tables that still follow the source's schema, and Moved those that have finished.
	Running []*record.Table `json:"running"`
	Moved   []*record.Table `json:"moved"`
}
