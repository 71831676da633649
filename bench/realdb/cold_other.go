//go:build !linux

package main

func dropFromCache(string) {}
