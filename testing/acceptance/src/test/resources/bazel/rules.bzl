"""Rules whose outputs are random, so that equal outputs prove a cache hit."""

def _render_frame(ctx):
    frame = ctx.actions.declare_file(ctx.label.name + ".exr")
    ctx.actions.run_shell(
        inputs = ctx.files.after,
        outputs = [frame],
        command = "head -c {0} /dev/urandom >{1}; head -c {0} /dev/zero >>{1}".format(ctx.attr.size_bytes // 2, frame.path),
    )
    return DefaultInfo(files = depset([frame]))

render_frame = rule(implementation = _render_frame, attrs = {"size_bytes": attr.int(), "after": attr.label_list()})

def _assemble_shot(ctx):
    shot = ctx.actions.declare_directory(ctx.label.name)
    ctx.actions.run_shell(
        inputs = ctx.files.frames,
        outputs = [shot],
        arguments = [frame.path for frame in ctx.files.frames],
        command = """mkdir -p {0}/frames && cp "$@" {0}/frames && head -c 100 /dev/urandom >{0}/id && echo assembled""".format(shot.path),
    )
    return DefaultInfo(files = depset([shot]))

assemble_shot = rule(implementation = _assemble_shot, attrs = {"frames": attr.label_list()})

def _inject_fault(ctx):
    marker = ctx.actions.declare_file(ctx.label.name)
    ctx.actions.run_shell(
        inputs = ctx.files.after,
        outputs = [marker],
        command = "{0} && touch {1}".format("kill -KILL " + ctx.var["node_pid"] if "node_pid" in ctx.var else "true", marker.path),
        execution_requirements = {"no-cache": "1"},
    )
    return DefaultInfo(files = depset([marker]))

# Kills the process of `--define=node_pid=PID`, at a fixed point of the build. It is the only action that is not cached.
inject_fault = rule(implementation = _inject_fault, attrs = {"after": attr.label_list()})
