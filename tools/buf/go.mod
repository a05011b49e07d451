module github.com/rivermark/sketchmon/tools/buf

go 1.26
