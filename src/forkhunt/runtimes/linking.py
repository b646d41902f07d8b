"""Whole-program compilation on numba: only the functions that Python or C calls get machine code.

numba optimizes and emits each function by itself, again inside each caller, and again for each
combination of literal arguments. Here a callee is translated to LLVM IR once, and no further.
"""

from collections.abc import Callable
from functools import cached_property
from typing import Any, Final

from llvmlite import binding as llvm
from numba.core import codegen, compiler, registry
from numba.core.types.misc import unliteral

OPTIONS: Final = {"error_model": "numpy", "_nrt": False}
# None: those of each call.
ParameterTypes = tuple[Any, ...] | None


class _CalleeLibrary(codegen.JITCodeLibrary):  # type: ignore[misc]
    """The unoptimized IR of one function, and references to that of its callees."""

    def _optimize_functions(self, module: Any) -> None:
        module.data_layout = self._codegen._data_layout

    def finalize(self) -> None:
        self._finalized = True


class _EntryLibrary(_CalleeLibrary):
    """An entry point with one copy of each function that it reaches, optimized together."""

    _linking_libraries: list[Any]

    def finalize(self) -> None:
        module = self._final_module
        exported = {function.name for function in module.functions if not function.is_declaration}
        libraries = self._linking_libraries
        # The list grows during the iteration.
        for library in libraries:
            if isinstance(library, _CalleeLibrary):
                libraries += [item for item in library._linking_libraries if item not in libraries]
        for library in dict.fromkeys(libraries):
            is_callee = isinstance(library, _CalleeLibrary)
            module.link_in(library._final_module if is_callee else library._get_module_for_linking(), True)
        for function in module.functions:
            if not function.is_declaration and function.name not in exported:
                function.linkage = llvm.Linkage.internal
        self._linking_libraries = []
        codegen.JITCodeLibrary.finalize(self)

    def _optimize_final_module(self) -> None:
        """Skip numba's first pass, which serves only to remove reference counting."""
        pass_manager, pass_builder = self._codegen._module_pass_manager()
        pass_manager.run(self._final_module, pass_builder)


class _CalleeCompiler(compiler.Compiler):  # type: ignore[misc]
    library_class = _CalleeLibrary

    def define_pipelines(self) -> Any:
        state = self.state
        state.library = self.library_class(state.targetctx.codegen(), state.func_id.func_qualname)
        state.library.enable_object_caching()
        return super().define_pipelines()


class EntryCompiler(_CalleeCompiler):
    """The `pipeline_class` of a function that needs machine code."""

    library_class = _EntryLibrary


class _CalleeDispatcher(registry.CPUDispatcher):  # type: ignore[misc]
    _can_compile: bool

    def __init__(self, function: Callable[..., Any], parameter_types: ParameterTypes):
        self._parameter_types = parameter_types
        options = OPTIONS | {"nopython": True, "no_cpython_wrapper": True, "no_cfunc_wrapper": True}
        super().__init__(function, targetoptions=options, pipeline_class=_CalleeCompiler)
        self._compiler._customize_flags = _omit_machine_code

    def get_call_template(self, arguments: Any, keywords: Any) -> Any:
        if self._parameter_types is not None and self._can_compile:
            self.compile(self._parameter_types)
            self._can_compile = False
        keywords = {name: unliteral(value) for name, value in keywords.items()}
        return super().get_call_template(tuple(map(unliteral, arguments)), keywords)

    def add_overload(self, result: Any) -> None:
        # Without machine code there is no entry point, which numba uses as the key of an implementation.
        self.overloads[tuple(result.signature.args)] = result._replace(entry_point=result.fndesc)
        self.targetctx.insert_user_function(result.fndesc, result.fndesc, [result.library])


def _omit_machine_code(flags: Any) -> Any:
    flags.no_compile = True
    return flags


class EntryDispatcher(registry.CPUDispatcher):  # type: ignore[misc]
    """A call from Python compiles machine code. A call from compiled code only links the IR."""

    def __init__(self, function: Callable[..., Any], parameter_types: ParameterTypes):
        self._parameter_types = parameter_types
        options = OPTIONS | {"nopython": True, "no_cfunc_wrapper": True}
        super().__init__(function, targetoptions=options, pipeline_class=EntryCompiler)

    def _compile_for_args(self, *arguments: Any, **keywords: Any) -> Any:
        if self._parameter_types is None:
            return super()._compile_for_args(*arguments, **keywords)
        self.compile(self._parameter_types)
        self.disable_compile()
        # The dispatcher checks and converts the argument types, which the entry point alone does not.
        return self

    @cached_property
    def _callee(self) -> _CalleeDispatcher:
        return _CalleeDispatcher(self.py_func, self._parameter_types)

    @property
    def _numba_type_(self) -> Any:
        return self._callee._numba_type_
