"""Python imports this at its start. It installs the fake GPU's kernels once torch is imported."""

import importlib.machinery
import sys


class AfterTorch:
    """Importing torch from here would cost seconds in every process that does not need it."""

    @staticmethod
    def find_spec(name, path=None, target=None):
        spec = importlib.machinery.PathFinder.find_spec(name) if name == "torch" else None
        if spec is not None:
            execute = spec.loader.exec_module

            def execute_and_install(module):
                execute(module)
                import fakegpu

                fakegpu.install()

            spec.loader.exec_module = execute_and_install
        return spec


sys.meta_path.insert(0, AfterTorch)
