// Package docs tests that the documentation is true, by doing what it says with
// the real program, real databases and a real browser.
package docs
