"""Rules with random outputs, some of which are new for each `--define=revision=NUMBER`."""

def _write_file(ctx):
    output = ctx.actions.declare_file(ctx.label.name + ".bin")
    ctx.actions.run_shell(
        outputs = [output],
        command = "head -c {} /dev/urandom >{}".format(ctx.attr.size_bytes, output.path),
        env = {"REVISION": ctx.var["revision"]} if ctx.attr.is_per_revision else {},
    )
    return DefaultInfo(files = depset([output]))

write_file = rule(implementation = _write_file, attrs = {"size_bytes": attr.int(), "is_per_revision": attr.bool()})

def _write_tree(ctx):
    output = ctx.actions.declare_directory(ctx.label.name)
    total_bytes = ctx.attr.file_count * ctx.attr.file_bytes
    ctx.actions.run_shell(
        outputs = [output],
        command = "head -c {} /dev/urandom | split -a 4 -b {} - {}/".format(total_bytes, ctx.attr.file_bytes, output.path),
        env = {"REVISION": ctx.var["revision"]},
    )
    return DefaultInfo(files = depset([output]))

write_tree = rule(implementation = _write_tree, attrs = {"file_count": attr.int(), "file_bytes": attr.int()})

def _read_library(ctx):
    library = ctx.files.libraries[int(ctx.var["revision"]) % len(ctx.files.libraries)]
    output = ctx.actions.declare_file(ctx.label.name + ".sha256")
    ctx.actions.run_shell(
        inputs = [library],
        outputs = [output],
        command = "sha256sum {} >{}".format(library.path, output.path),
        execution_requirements = {"no-cache": "1"},
    )
    return DefaultInfo(files = depset([output]))

# Runs locally, so each revision downloads another output of the first build.
read_library = rule(implementation = _read_library, attrs = {"libraries": attr.label_list()})
