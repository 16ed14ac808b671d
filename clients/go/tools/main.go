// This program writes the Go types of the .proto files into the package internal/wire.
package main

import (
	"context"
	"log"
	"os"
	"path/filepath"

	"github.com/bufbuild/protocompile"
	"google.golang.org/protobuf/cmd/protoc-gen-go/internal_gengo"
	"google.golang.org/protobuf/compiler/protogen"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/types/descriptorpb"
	"google.golang.org/protobuf/types/pluginpb"
)

func main() {
	request := &pluginpb.CodeGeneratorRequest{
		FileToGenerate: []string{"cluster.proto", "runnel.proto"},
		Parameter:      proto.String("module=runnel"),
	}
	sources := &protocompile.SourceResolver{ImportPaths: []string{"../../../crates/proto/proto"}}
	files, err := (&protocompile.Compiler{Resolver: sources}).Compile(context.Background(), request.FileToGenerate...)
	check(err)
	for index, file := range files {
		description := protodesc.ToFileDescriptorProto(file)
		description.Options = &descriptorpb.FileOptions{GoPackage: proto.String("runnel/internal/wire")}
		// A Go program panics at its start if two of its libraries have a .proto file of the same name.
		const folder = "runnel/v1/"
		request.FileToGenerate[index] = folder + description.GetName()
		description.Name = &request.FileToGenerate[index]
		for at, name := range description.Dependency {
			description.Dependency[at] = folder + name
		}
		request.ProtoFile = append(request.ProtoFile, description)
	}
	plugin, err := protogen.Options{}.New(request)
	check(err)
	for _, file := range plugin.Files {
		internal_gengo.GenerateFile(plugin, file)
	}
	for _, file := range plugin.Response().File {
		path := filepath.Join("..", file.GetName())
		// Another build may be reading a file that is current.
		if present, _ := os.ReadFile(path); string(present) == file.GetContent() {
			continue
		}
		check(os.MkdirAll(filepath.Dir(path), 0o777))
		check(os.WriteFile(path, []byte(file.GetContent()), 0o666))
	}
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
